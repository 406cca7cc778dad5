#include "whole/harness/script.h"

namespace tercet::whole::large_deletion_test {
namespace {

// Another program takes the last byte of one of a log's two members.
class LargeDeletion : public Script, public testing::WithParamInterface<const char*> {
 protected:
  LargeDeletion() : Script({.shards = 1, .writes = 1, .merges = 1, .backups = 1}) {}
};
INSTANTIATE_TEST_SUITE_P(OnTheFullDiskOf, LargeDeletion, testing::Values("backup-1", "write-1"));

TEST_P(LargeDeletion, IsRefusedIfItCouldOutgrowTheReserveAndReadsGoOn) {
  std::vector<std::string> keys;
  while (keys.size() < 1500) Put(keys.emplace_back("{k}" + Noise(1000)), "v");
  HandOver();
  sim::Drive& drive = cluster.host(GetParam()).drive();
  for (int i = 0; i < 3; ++i) {  // The log gives some room back.
    drive.faults().capacity_bytes = drive.used_bytes();
    world.RunFor(2s);
  }
  Command command{"DEL"};
  command.insert(command.end(), keys.begin(), keys.end());
  EXPECT_THAT(client.Call("write-1", command).text, testing::HasSubstr("delete fewer keys at once"));
  EXPECT_EQ(Read(keys[0]), Values{"v"});
  EXPECT_EQ(client.Run(Del({keys[0], keys[1]})).number, 2);
}

}  // namespace
}  // namespace tercet::whole::large_deletion_test
