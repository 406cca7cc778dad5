#pragma once

// How a simulated case tells test_simulated.py about its bug.

#include <cstdlib>
#include <iostream>
#include <string>

namespace tercet::whole {

// The assertion that an open bug breaks. All others must hold.
inline void Promised(bool kept, const std::string& otherwise) {
  if (!kept) std::cout << "BROKEN: " << otherwise << '\n';
}

// False in a case's control run, which leaves out the bug's trigger and must keep the promise.
inline bool Triggered() { return std::getenv("TERCET_NO_TRIGGER") == nullptr; }

}  // namespace tercet::whole
