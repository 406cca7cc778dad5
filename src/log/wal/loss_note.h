#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"
#include "runtime/runtime.h"

// A node that finds that a shard has gone on without what may be a commit leaves a note beside the files that it sets
// aside. The alarm lasts through restarts, until an operator removes the note.

namespace tercet {

// Logs `text`, and saves it as soon as the disk allows. The first try comes before the log's next write.
void RaiseAlarm(Runtime& runtime, ShardId shard, const std::string& text);
// For a name in the folder of files that are set aside.
bool IsLossNote(std::string_view name);

}  // namespace tercet
