#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>
#include <sstream>
#include <string>

namespace tercet {

inline std::string ContentOf(const std::string& path) {
  return (std::ostringstream() << std::ifstream(path).rdbuf()).str();
}

// Compares `text` with the file of that name in golden/, or writes it there if TERCET_WRITE_GOLDEN is set.
inline void ExpectGolden(const std::string& name, const std::string& text) {
  const std::string path = SOURCE_FOLDER "/tests/formats/golden/" + name;
  if (secure_getenv("TERCET_WRITE_GOLDEN") != nullptr) std::ofstream(path) << text;
  EXPECT_EQ(ContentOf(path), text) << "A format has changed. If that is meant, and docs/formats.md allows it, run "
                                      "`make golden` and commit tests/formats/golden/"
                                   << name;
}

}  // namespace tercet
