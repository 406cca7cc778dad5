#include "control/health/norm.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "control/health/file_share.h"

namespace tercet::control {
namespace {

// Nodes do not all report the end of a common spell at once, so what was usual is forgotten slowly.
constexpr Duration kUsualHalfLife = 1s;

// The lower one, so that of two nodes the better is the norm.
template <class T>
T Median(std::vector<T> values) {
  if (values.empty()) return {};
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

void UpdateUsual(Duration& usual, std::vector<Duration> readings, Duration elapsed) {
  const double kept = std::exp2(-Seconds(elapsed) / Seconds(kUsualHalfLife));
  usual = std::max(Median(std::move(readings)), std::chrono::duration_cast<Duration>(usual * kept));
}

void Survey(const std::vector<Patient>& patients, Duration elapsed, Instant now, Norm& norm) {
  // A node that has been relieved is prompt because it is idle.
  std::vector<const Patient*> working;
  bool room = false;
  bool copying = false;
  norm.nodes = norm.sound = norm.trailing = 0;
  for (const Patient& patient : patients) {
    const Node* node = patient.node;
    const Chart* chart = patient.chart;
    room = room || (!chart->slow_since && HasRoomForFiles(*node, chart->diagnosis));
    copying = copying || node->copied_bytes.rate() > 0;
    if (!patient.counts()) continue;
    ++norm.nodes;
    if (chart->diagnosis.health_fault == HealthFault::kTrailingLog && !chart->duties.full()) ++norm.trailing;
    if (chart->duties.share() >= 0.5) working.push_back(&patient);
    if (patient.sound(now)) ++norm.sound;
  }
  if (!room || copying) norm.files_tight_at = now;

  const auto readings = [&working](const auto& figure) {
    std::vector<decltype(figure(Patient()))> values;
    values.reserve(working.size());
    for (const Patient* patient : working) values.push_back(figure(*patient));
    return values;
  };
  const auto median = [&readings](const auto& figure) { return Median(readings(figure)); };
  norm.requests = median([](const Patient& patient) { return RequestsOf(*patient.node); });
  norm.bytes = median([](const Patient& patient) { return BytesOf(*patient.node); });
  norm.client_bytes = median([](const Patient& patient) { return patient.node->client_bytes.rate(); });
  norm.busy = median([](const Patient& patient) { return BusyShare(patient.vitals()); });
  norm.stolen_percent = median([](const Patient& patient) { return patient.vitals().stolen_percent; });
  UpdateUsual(norm.wait, readings([](const Patient& patient) { return patient.wait; }), elapsed);
  for (const auto kind : {&Delays::loop, &Delays::link, &Delays::disk})
    UpdateUsual(norm.delays.*kind, readings([kind](const Patient& patient) { return patient.delays.*kind; }), elapsed);
}

}  // namespace tercet::control
