#pragma once

#include <memory>
#include <string>
#include <vector>

#include "control/etcd/http_client.h"
#include "control/etcd/registry.h"
#include "runtime/runtime.h"

namespace tercet {

Result<std::vector<control::HttpClient::Server>> ParseEtcdUrls(const std::vector<std::string>& urls);

// etcd's v3 JSON gateway at any of `urls`.
Result<std::unique_ptr<Registry>> ConnectEtcd(Runtime& runtime, const std::vector<std::string>& urls);

}  // namespace tercet
