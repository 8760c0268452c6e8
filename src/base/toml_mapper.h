#pragma once

#include <filesystem>
#include <functional>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "base/toml_value.h"

namespace wavelength {

// Binds the keys of one TOML table to the fields of a struct, so that one function both parses and
// formats the struct. When parsing, an absent optional key leaves its field unchanged, letter case
// in keys is ignored, and the first error is kept for ParseToml to return. When formatting, empty
// fields are omitted.
//
// A mapper is valid only during the call that receives it.
class TomlMapper {
 public:
  using TableVisitor = std::function<void(TomlMapper&)>;

  template <typename T>
  void MapOptional(std::string_view key, T& field, NumericRange range = {}) {
    const std::optional<TomlValue> value = ExchangeValue(key, EncodeTomlValue(field));
    if (!value) return;
    const Status status = DecodeTomlValue(*value, {range, base_directory_}, field);
    if (!status) RejectValue(key, status.error().message);
  }

  template <typename T>
  void MapRequired(std::string_view key, T& field, NumericRange range = {}) {
    RequireKey(key);
    MapOptional(key, field, range);
  }

  // names[i] is the text of the enumerator whose value is i.
  template <typename Enum>
  void MapEnum(std::string_view key, Enum& field, const std::vector<std::string_view>& names) {
    std::string name(names.at(static_cast<size_t>(field)));
    MapOptional(key, name);
    const Result<size_t> index = FindNameIndex(name, names);
    if (!index) return RejectValue(key, index.error().message);
    field = static_cast<Enum>(*index);
  }

  // Maps an array of tables. `map_element` is called as map_element(TomlMapper&, T&).
  template <typename T, typename Function>
  void MapTables(std::string_view key, std::vector<T>& elements, Function map_element) {
    size_t index = 0;
    VisitTables(key, elements.size(), [&](TomlMapper& table) {
      if (index == elements.size()) elements.emplace_back();
      map_element(table, elements[index++]);
    });
  }

  // Maps a table whose presence is significant.
  template <typename T, typename Function>
  void MapTable(std::string_view key, std::optional<T>& field, Function map_fields) {
    if (!field && HasKey(key)) field.emplace();
    if (field) MapTable(key, *field, map_fields);
  }

  // Maps a table. An absent table is parsed as an empty one.
  template <typename T, typename Function>
  void MapTable(std::string_view key, T& field, Function map_fields) {
    VisitTable(key, [&](TomlMapper& table) { map_fields(table, field); });
  }

  // These three have an effect only when parsing.
  virtual bool HasKey(std::string_view /*key*/) const { return false; }
  virtual void RequireKey(std::string_view /*key*/) {}
  virtual void RejectValue(std::string_view /*key*/, std::string_view /*reason*/) {}

 protected:
  explicit TomlMapper(std::filesystem::path base_directory = {})
      : base_directory_(std::move(base_directory)) {}
  ~TomlMapper() = default;

  const std::filesystem::path& base_directory() const { return base_directory_; }

 private:
  // A parser returns the document's value. A formatter writes `current` and returns nothing.
  virtual std::optional<TomlValue> ExchangeValue(std::string_view key,
                                                 const TomlValue& current) = 0;
  virtual void VisitTable(std::string_view key, const TableVisitor& visitor) = 0;
  virtual void VisitTables(std::string_view key, size_t current_count,
                           const TableVisitor& visitor) = 0;

  std::filesystem::path base_directory_;
};

// Parses `text` through `map_root`. A key that it does not map is an error. An error names the
// line, the key and the value. Relative paths are resolved against `base_directory`.
Status ParseToml(std::string_view text, const std::filesystem::path& base_directory,
                 const TomlMapper::TableVisitor& map_root);

// Calls parse(text, base_directory) on a file, and adds the file's name to an error.
template <typename T>
Result<T> LoadTomlFile(const std::filesystem::path& path,
                       Result<T> (*parse)(std::string_view, const std::filesystem::path&)) {
  WL_ASSIGN_OR_RETURN(const std::string text, ReadFile(path, 16_MiB));
  Result<T> result = parse(text, std::filesystem::absolute(path).parent_path());
  if (!result) return result.error().WithContext(path.string());
  return result;
}

// Formats what `map_root` maps. Each table must map its values before its subtables.
std::string FormatToml(const TomlMapper::TableVisitor& map_root);

}  // namespace wavelength
