#include "control/lease/survivors.h"

namespace tercet::control {

void FindSurvivors(Peers& peers, std::vector<NodeInfo> nodes, uint64_t term, Callback<std::vector<Survivor>> done) {
  constexpr Duration kAnswerTimeout = 1s;
  struct Search {
    size_t unanswered = 0;
    Callback<std::vector<Survivor>> done;
    std::vector<Survivor> found;
  };
  if (nodes.empty()) return done({});
  const auto search = std::make_shared<Search>(Search{nodes.size(), std::move(done)});
  for (NodeInfo& node : nodes) {
    const NodeId callee = peers.Alias(node.address);
    peers.Call(callee, AskAllegiance{}, kAnswerTimeout,
               [search, term, node = std::move(node)](const Result<Allegiance>& answer) {
                 if (answer && answer->node == node.process.node)
                   search->found.push_back({node, answer->led && answer->term != 0 && answer->term != term});
                 if (--search->unanswered == 0) search->done(std::move(search->found));
               });
  }
}

}  // namespace tercet::control
