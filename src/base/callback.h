#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <utility>

namespace tercet {

// A move-only function.
template <class Signature>
using Function = absl::AnyInvocable<Signature>;

template <class... Args>
using Callback = Function<void(Args...)>;

using Task = Callback<>;

// A callback that does nothing once `token` has expired.
template <class F>
struct BoundCallback {
  std::weak_ptr<const void> token;
  F function;

  template <class... Args>
  void operator()(Args&&... args) {
    if (!token.expired()) function(std::forward<Args>(args)...);
  }
};

template <class F>
BoundCallback<F> BindTo(std::weak_ptr<const void> token, F function) {
  return {std::move(token), std::move(function)};
}

// Lets an object hand out callbacks that do nothing once it is gone. Bound callbacks run on the event loop only.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <class F>
  BoundCallback<F> Bind(F function) const {
    return {token_, std::move(function)};
  }

  // Cancels every callback bound so far.
  void Reset() { token_ = std::make_shared<char>(); }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace tercet
