#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <initializer_list>
#include <ranges>
#include <string_view>

namespace tercet {

// A list of strings in one buffer, of under 4 GiB. A copy takes two allocations, and none for one short string.
class Strings {
 public:
  class Iterator {
   public:
    using value_type = std::string_view;
    using difference_type = std::ptrdiff_t;

    Iterator() = default;
    Iterator(const Strings* list, size_t index) : list_(list), index_(index) {}

    std::string_view operator*() const { return (*list_)[index_]; }
    Iterator& operator++() { return ++index_, *this; }
    Iterator operator++(int) { return {list_, index_++}; }
    bool operator==(const Iterator&) const = default;

   private:
    const Strings* list_ = nullptr;
    size_t index_ = 0;
  };

  Strings() = default;
  Strings(std::initializer_list<std::string_view> items) { Append(items); }

  size_t size() const { return ends_.size(); }
  bool empty() const { return ends_.empty(); }
  size_t bytes() const { return text_.size(); }
  // Views last until the list is changed or moved.
  std::string_view operator[](size_t index) const {
    const uint32_t start = index == 0 ? 0 : ends_[index - 1];
    return {text_.data() + start, ends_[index] - start};
  }
  Iterator begin() const { return {this, 0}; }
  Iterator end() const { return {this, size()}; }

  void Reserve(size_t count, size_t bytes) {
    ends_.reserve(count);
    text_.reserve(bytes);
  }
  void Add(std::string_view item) {
    text_.insert(text_.end(), item.begin(), item.end());
    ends_.push_back(static_cast<uint32_t>(text_.size()));
  }
  void Append(const std::ranges::range auto& items) {
    for (const auto& item : items) Add(item);
  }

 private:
  boost::container::small_vector<char, 32> text_;
  boost::container::small_vector<uint32_t, 2> ends_;
};

}  // namespace tercet
