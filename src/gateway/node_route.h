#pragma once

#include <memory>
#include <string>

#include "gateway/link.h"

namespace tercet::gateway {

class LinkPool;

// A link pool's way to one node: a link that is opened when it is wanted, through another node if need be.
class NodeRoute {
 public:
  NodeRoute(Context& context, LinkPool& link_pool, NodeId node)
      : context_(context), link_pool_(link_pool), node_(node) {}

  NodeId node() const { return node_; }
  // Null unless it can take requests now. It then tries to open one.
  Link* Want() {
    if (link_ && link_->ready()) return link_.get();
    Dial();
    return nullptr;
  }
  // A dormant one does not count.
  Link* open_link() const {
    return link_ && link_->state() == Link::State::kOpen && !link_->dormant() ? link_.get() : nullptr;
  }
  // Whether a link is likely to open in a moment.
  bool promising() const;
  // Whether this gateway reaches the node only by way of another.
  bool detoured() const { return open_link() != nullptr && link_->relayed() && direct_fails_; }
  bool failing() const { return failures_ > 1; }
  // Whether waiting is of no use, because the node refuses the login or the gateway.
  bool hopeless() const;
  // For a client whose request can't go this way.
  std::string Error() const;

  void Tick();

 private:
  void Dial();
  void OnLinkChanged();
  void OnProbeChanged();

  Context& context_;
  LinkPool& link_pool_;
  const NodeId node_;
  std::unique_ptr<Link> link_;
  bool in_use_ = false;  // Until the link has reported its end, which it does after its lost requests.
  Instant dialled_;
  resp::Charge dialling_;  // One of Context::dials.
  uint32_t failures_ = 0;  // In a row.
  Instant dial_after_;
  std::string error_;
  // While the link is relayed, this tries the direct way from time to time.
  std::unique_ptr<Link> probe_;
  Instant probe_after_;
  bool direct_fails_ = false;
};

}  // namespace tercet::gateway
