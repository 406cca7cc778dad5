#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <nlohmann/json.hpp>

#include "base/slot.h"
#include "whole/harness/fleet_run.h"

int main(int argc, char** argv) {
  tercet::whole::FleetOptions options;
  CLI::App app("Simulates a large cluster through failures, and checks every answer.", "tercet_fleet");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed);
  app.add_option("--machines", options.machines)->check(CLI::Range(20, 10'000));
  app.add_option("--nodes-per-machine", options.nodes_per_machine)->check(CLI::Range(1, 64));
  app.add_option("--shards", options.shards, "A power of two");
  app.add_option("--idle-seconds", options.idle_seconds, "Before links are counted");
  app.add_option("--single-failures", options.single_failures, "Machines that lose power one by one");
  app.add_option("--lost-at-once", options.lost_at_once, "Machines that lose power together");
  app.add_option("--replaced", options.replaced, "Nodes that are then removed, and made up for by new ones");
  CLI11_PARSE(app, argc, argv);
  if (!std::has_single_bit(options.shards) || options.shards > tercet::kSlotCount ||
      options.lost_at_once > options.machines / 2) {
    fmt::print(stderr, "--shards takes a power of two up to 16384, and --lost-at-once at most half of --machines\n");
    return 2;
  }

  options.say = [began = std::chrono::steady_clock::now()](const std::string& text) {
    fmt::print(stderr, "[{:5.0f} s real] {}\n", tercet::Seconds(std::chrono::steady_clock::now() - began), text);
  };
  const auto figures = RunFleet(options);
  if (!figures) {
    fmt::print(stderr, "{}\n", figures.error().message);
    return 1;
  }
  const nlohmann::ordered_json json = {{"seed", options.seed},
                                       {"machines", options.machines},
                                       {"nodes", options.machines * options.nodes_per_machine},
                                       {"shards", options.shards},
                                       {"healthy_ms", figures->until_healthy / std::chrono::milliseconds(1)},
                                       {"mean_peers", figures->peers.mean},
                                       {"most_peers", figures->peers.most},
                                       {"mean_links", figures->links.mean},
                                       {"most_links", figures->links.most},
                                       {"mean_peers_after_faults", figures->peers_after_faults.mean},
                                       {"most_peers_after_faults", figures->peers_after_faults.most},
                                       {"replaced", options.replaced},
                                       {"mean_peers_after_replacements", figures->peers_after_replacements.mean},
                                       {"most_peers_after_replacements", figures->peers_after_replacements.most},
                                       {"idle_frames", figures->idle_frames},
                                       {"idle_etcd_writes", figures->idle_etcd_writes},
                                       {"failover_ms", figures->failover / std::chrono::milliseconds(1)},
                                       {"lost_at_once", options.lost_at_once},
                                       {"shards_past_cover", figures->shards_past_cover},
                                       {"acknowledged_writes", figures->acknowledged_writes}};
  fmt::print("{}\n", json.dump());
}
