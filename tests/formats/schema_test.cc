// The number, type and name of every field that is encoded, and of every value of an enum.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <map>

#include "formats/golden.h"
#include "formats/names.h"
#include "support/encoded_types.h"

namespace tercet::schema_test {
namespace {

constexpr size_t kMostEnumValues = 32;

class Schema {
 public:
  // Gives the type's name, and defines all that it needs.
  template <class T>
  std::string Add() {
    if constexpr (std::is_same_v<T, bool>) {
      return "bool";
    } else if constexpr (std::is_integral_v<T>) {
      return fmt::format("{}int{}", std::is_signed_v<T> ? "" : "u", 8 * sizeof(T));
    } else if constexpr (std::is_floating_point_v<T>) {
      return "double";
    } else if constexpr (std::is_same_v<T, Duration>) {
      return "nanoseconds";
    } else if constexpr (codec::Text<T>) {
      return "bytes";
    } else if constexpr (std::is_same_v<T, Strings>) {
      return "repeated bytes";
    } else if constexpr (codec::Repeated<T> || codec::Optional<T>) {
      return (codec::Repeated<T> ? "repeated " : "optional ") + Add<typename T::value_type>();
    } else {
      std::string name = names::OfType<T>();
      if (definitions_.emplace(name, "").second) definitions_[name] = Define<T>(name);
      return name;
    }
  }

  std::string Text() const {
    std::string text;
    for (const auto& [name, definition] : definitions_) text += definition;
    return text;
  }

 private:
  template <class T>
  std::string Define(const std::string& name) {
    std::string text;
    if constexpr (std::is_enum_v<T>) {
      text = fmt::format("enum {} of {}\n", name, Add<std::underlying_type_t<T>>());
      const auto add = [&](size_t number, const std::string& value) {
        text += value.empty() ? "" : fmt::format("  {} {}\n", number, value);
      };
      [&]<size_t... kIndex>(std::index_sequence<kIndex...>) {
        (add(kIndex, names::OfValue<static_cast<T>(kIndex)>()), ...);
      }(std::make_index_sequence<kMostEnumValues>());
    } else {
      text = "struct " + name;
      if constexpr (codec::HasAncestor<T>) text += ", stored since 0.1.0";
      if constexpr (requires { T::kName; })
        text += fmt::format(", sent as \"{}\" ({:08x})", T::kName, static_cast<uint32_t>(TypeOf<T>()));
      if constexpr (Request<T>) text += ", answered by " + Add<typename T::Reply>();
      text += '\n';
      [&]<size_t... kIndex>(std::index_sequence<kIndex...>) {
        ((text += fmt::format("  {} {}: {}\n", kIndex + 1, names::OfField<T, kIndex>(),
                              Add<boost::pfr::tuple_element_t<kIndex, T>>())),
         ...);
      }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
    }
    return text;
  }

  std::map<std::string, std::string> definitions_;
};

std::string WholeSchema() {
  Schema schema;
  ForEachEncodedType([&]<class T> { schema.Add<T>(); });
  schema.Add<RecordKind>();
  schema.Add<RecordHeader>();
  return schema.Text();
}

TEST(Golden, Schema) { ExpectGolden("schema.txt", WholeSchema()); }

TEST(Golden, EveryMessageIsInTheSchema) {
  const std::string schema = WholeSchema();
  size_t messages = 0;
  for (const auto& file : std::filesystem::recursive_directory_iterator(SOURCE_FOLDER "/src")) {
    std::ifstream lines(file.path());
    for (std::string line; file.is_regular_file() && std::getline(lines, line);) {
      const size_t declaration = line.find("string_view kName = \"");
      if (declaration == std::string::npos) continue;
      const size_t quote = line.find('"', declaration);
      const std::string name = line.substr(quote, line.find('"', quote + 1) + 1 - quote);
      ++messages;
      EXPECT_NE(schema.find(name), std::string::npos) << "Add " << name << " to tests/support/encoded_types.h";
    }
  }
  EXPECT_GT(messages, 0U);
}

}  // namespace
}  // namespace tercet::schema_test
