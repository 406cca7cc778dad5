#pragma once

// The names of types, fields and enums' values, which C++20 gives only inside the name of a function template.

#include <boost/pfr/core.hpp>
#include <boost/regex.hpp>
#include <string>

namespace tercet::names {

inline std::string Find(const std::string& signature, const char* pattern) {
  boost::smatch match;
  return boost::regex_search(signature, match, boost::regex(pattern)) ? match[1].str() : "";
}

template <class T>
std::string OfType() {
  return Find(static_cast<const char*>(__PRETTY_FUNCTION__), R"(T = tercet::([\w:]+))");
}

// Empty if the value has no name.
template <auto kValue>
std::string OfValue() {
  return Find(static_cast<const char*>(__PRETTY_FUNCTION__), R"(kValue = [\w:]+::(\w+)[;\]])");
}

template <class T>
inline T specimen{};

template <class T>
struct Pointer {
  T* to;
};

template <auto kPointer>
std::string OfTarget() {
  return Find(static_cast<const char*>(__PRETTY_FUNCTION__), R"([.:](\w+)\)?\})");
}

template <class T, size_t kIndex>
std::string OfField() {
  return OfTarget<Pointer<boost::pfr::tuple_element_t<kIndex, T>>{&boost::pfr::get<kIndex>(specimen<T>)}>();
}

}  // namespace tercet::names
