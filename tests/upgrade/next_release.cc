#include "next_release.h"

namespace tercet::next {

Result<std::unique_ptr<Node>> StartNode(Runtime& runtime, NodeOptions options) {
  options.build = ThisBuild();
  return Node::Start(runtime, std::move(options));
}

Result<std::unique_ptr<Controller>> StartController(Runtime& runtime, std::unique_ptr<Registry> registry,
                                                    ControllerOptions options) {
  options.build = ThisBuild();
  return Controller::Start(runtime, std::move(registry), std::move(options));
}

}  // namespace tercet::next
