#include "cli/gateway/figures.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "web/metrics.h"

namespace tercet::cli {
namespace {

template <class T>
void Unite(std::vector<T>& all, const std::vector<T>& more) {
  all.insert(all.end(), more.begin(), more.end());
  std::ranges::sort(all);
  all.erase(std::unique(all.begin(), all.end()), all.end());
}

std::string Some(const std::vector<std::string>& names) {
  return names.front() + (names.size() > 1 ? fmt::format(" and {} more", names.size() - 1) : "");
}

HttpResponse MetricsOf(const Figures& figures, const resp::CommandStats& commands) {
  Metrics metrics;
  const auto gauge = [&](std::string_view name, std::string_view help, size_t value) {
    metrics.Gauge(name, help, static_cast<double>(value));
  };
  const auto counter = [&](std::string_view name, std::string_view help, std::string_view event) {
    metrics.Counter(name, help, static_cast<double>(figures.Count(event)));
  };
  const gateway::Gateway::Health& health = figures.health;
  counter("tercet_gateway_writes_total", "Writes taken.", kWritesEvent);
  counter("tercet_gateway_reads_total", "Reads taken.", kReadsEvent);
  metrics.Counter("tercet_gateway_errors_total", "Requests that failed for a fault or for overload.",
                  static_cast<double>(figures.Errors()));
  gauge("tercet_gateway_last_crash_timestamp_seconds", "When it found that an earlier process had crashed, or zero.",
        figures.crash_found_at / 1s);
  gauge("tercet_gateway_serving", "1 if it reaches the cluster and takes writes.",
        health.trouble.empty() && !figures.refusing_writes ? 1 : 0);
  gauge("tercet_gateway_connections", "Open client connections.", figures.clients);
  gauge("tercet_gateway_links", "Open connections to nodes.", health.links);
  gauge("tercet_gateway_held_requests", "Requests that wait for the cluster, or for room.", health.held_requests);
  gauge("tercet_gateway_held_bytes", "Size of the requests and replies that it holds.",
        health.request_bytes + health.reply_bytes);
  gauge("tercet_gateway_detours", "Nodes that it reaches only by way of another.", health.detours.size());
  gauge("tercet_gateway_unreached_nodes", "Nodes that are up, and that it can't reach.", health.unreached.size());
  counter("tercet_gateway_fenced_writes_total", "Writes refused because their sender had lost a connection.",
          "gateway.repeat_refused");
  gauge("tercet_gateway_fenced_senders", "Senders against which a fence stands.", figures.fenced.size());
  for (const auto& [sender, tally] : figures.fenced) {
    metrics.Gauge("tercet_gateway_fences", "Fences that stand against this sender.", static_cast<double>(tally.fences),
                  {{"sender", sender}});
  }
  metrics.Commands(commands.Read());
  metrics.Versions(ThisBuild(), 0);
  metrics.Certificates(figures.certificates);
  metrics.Events(figures.counters);
  return metrics.Response();
}

}  // namespace

resp::InfoSections Usage() {
  int64_t mapped_pages = 0;
  int64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  rusage used{};
  getrusage(RUSAGE_SELF, &used);
  return {
      {"Memory", fmt::format("used_memory:{0}\r\nused_memory_rss:{0}\r\nmaxmemory:0\r\nmaxmemory_policy:noeviction\r\n",
                             resident_pages * getpagesize())},
      {"CPU", fmt::format("used_cpu_sys:{}.{:06}\r\nused_cpu_user:{}.{:06}\r\n", used.ru_stime.tv_sec,
                          used.ru_stime.tv_usec, used.ru_utime.tv_sec, used.ru_utime.tv_usec)}};
}

void Figures::Add(const Lane::Census& census) {
  const gateway::Gateway::Health& part = census.health;
  if (health.trouble.empty()) health.trouble = part.trouble;
  Unite(health.detours, part.detours);
  Unite(health.unreached, part.unreached);
  Unite(health.nodes, part.nodes);
  health.links += part.links;
  health.held_requests += part.held_requests;
  health.request_bytes += part.request_bytes;
  health.reply_bytes += part.reply_bytes;
  for (const auto& [event, count] : census.counters) counters[event] += count;
}

uint64_t Figures::Count(std::string_view event) const {
  const auto found = counters.find(event);
  return found == counters.end() ? 0 : found->second;
}

uint64_t Figures::Errors() const {
  return Count("gateway.given_up") + Count("gateway.write_uncertain") + Count("gateway.write_barred") +
         Count("gateway.write_refused_after_crash") + Count("gateway.repeat_refused") +
         Count("gateway.request_refused");
}

std::string Figures::Trouble() const {
  if (!health.trouble.empty()) return health.trouble;
  if (refusing_writes) return "it refuses writes for a few seconds, since its last process crashed";
  if (!health.detours.empty()) return fmt::format("it reaches {} only by way of another node", Some(health.detours));
  if (!health.unreached.empty()) return fmt::format("it can't reach {}", Some(health.unreached));
  std::vector<std::string> refused;
  for (const auto& [sender, tally] : fenced) {
    if (tally.refused_at != Instant()) refused.push_back(sender);
  }
  return refused.empty() ? "" : fmt::format("it fences writes that may be repeats, of {}", Some(refused));
}

HttpResponse Figures::Page(std::string_view path, const resp::CommandStats& commands) const {
  if (path == "/metrics") return MetricsOf(*this, commands);
  if (path != "/health" && path != "/ready")
    return {.status = 404, .body = "a gateway serves /metrics, /health, /ready and /live\n"};
  const std::string trouble = Trouble();
  if (!health.trouble.empty() || refusing_writes) return {.status = 503, .body = trouble + "\n"};
  return {.body = trouble.empty() ? "ok\n" : fmt::format("ok, but {}\n", trouble)};
}

}  // namespace tercet::cli
