#pragma once

#include "control/state/records.h"
#include "whole/harness/script.h"

namespace tercet::whole {

// The steps that tests of a salvage share.
class SalvageScript : public Script {
 protected:
  using Script::Script;

  void CutPowerOf(const std::vector<std::string>& names) {
    for (const std::string& name : names) cluster.host(name).CutPower();
  }
  void StartAll(const std::vector<std::string>& names) {
    for (const std::string& name : names) Start(name);
  }
  bool HasSetAside(const std::string& name, const std::string& text) { return HasFile(name, "set-aside/", text); }
  bool HasFile(const std::string& name, const std::string& folder, const std::string& text) {
    return std::ranges::any_of(cluster.host(name).drive().Save().files, [&](const auto& file) {
      return file.first.starts_with(folder) && file.second.find(text) != std::string::npos;
    });
  }
  // A trimmed record stays in its file until that is reused.
  void WriteUntilNoLogHas(const std::string& text) {
    const auto has_it = [&](const std::string& name) { return HasFile(name, "log/", text); };
    for (int writes = 0; std::ranges::any_of(cluster.Nodes(), has_it); ++writes, world.RunFor(1s)) {
      ASSERT_LT(writes, 100);
      Put("filler", Noise(100 * kKiB));
    }
  }
  // What someone who edits etcd could make of it.
  sim::FakeEtcd::Image EtcdOfAClusterThatNeverServed() {
    sim::FakeEtcd::Image image = cluster.etcd().Snapshot();
    std::erase_if(image.keys, [](const auto& item) { return item.first != control::ClusterKey(); });
    std::string& bytes = image.keys.at(control::ClusterKey()).bytes;
    auto record = control::DecodeRecord<control::ClusterRecord>({control::ClusterKey(), bytes}).value();
    record.has_served = false;
    bytes = control::EncodeRecord(record);
    return image;
  }
  // Waits until shard 0 is stuck, and salvages it.
  void SalvageOnceStuck(control::SalvageOptions options = {.accept_loss = true}) {
    for (int i = 0; i < 90 && Stuck().empty(); ++i) world.RunFor(1s);
    ASSERT_THAT(cluster.Salvage(options).value(), testing::HasSubstr("shard 0 "));
  }
};

}  // namespace tercet::whole
