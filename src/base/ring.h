#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>

#include "base/prefetch.h"

namespace tercet {

// A queue for the few items that each of thousands of shards has under way. Unlike a deque it allocates nothing in
// steady state, and stays in the same few cache lines. Adding an item may move the others.
template <class T>
class Ring : private boost::circular_buffer<T> {
  using Base = boost::circular_buffer<T>;

 public:
  using Base::back, Base::begin, Base::empty, Base::end, Base::front, Base::pop_back, Base::size, Base::operator[];

  void push_back(T item) {
    if (Base::full()) Base::set_capacity(std::max<size_t>(2 * Base::capacity(), 2));
    Base::push_back(std::move(item));
  }
  // For the caller to fill in. It also brings the places of the next few towards the processor.
  T& Append() {
    push_back({});
    T& item = back();
    PrefetchLine(reinterpret_cast<const char*>(&item) + 2 * kCacheLineBytes);
    return item;
  }
  void pop_front() {
    constexpr size_t kKeptItems = 16;
    Base::pop_front();
    if (empty() && Base::capacity() > kKeptItems) Base::set_capacity(0);
  }
  // Brings the first item, and the place of the next, towards the processor.
  void Prefetch() const {
    PrefetchBytes(Base::array_one().first, sizeof(T));
    PrefetchBytes(Base::array_two().first, std::min<size_t>(Base::capacity(), 2) * sizeof(T));
  }
};

}  // namespace tercet
