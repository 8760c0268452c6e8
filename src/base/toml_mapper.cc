#include "base/toml_mapper.h"

#include <toml++/toml.h>

#include <boost/algorithm/string/predicate.hpp>
#include <set>
#include <sstream>

namespace wavelength {
namespace {

TomlValue ConvertNode(const toml::node& node) {
  if (const auto* flag = node.as_boolean()) return {flag->get()};
  if (const auto* integer = node.as_integer()) return {integer->get()};
  if (const auto* number = node.as_floating_point()) return {number->get()};
  if (const auto* text = node.as_string()) return {text->get()};
  if (!node.is_array()) return {};
  std::vector<TomlValue> elements;
  for (const toml::node& element : *node.as_array()) elements.push_back(ConvertNode(element));
  return {std::move(elements)};
}

struct ValueFormatter {
  std::string operator()(std::monostate /*unsupported*/) const { return "..."; }
  std::string operator()(const std::string& text) const {
    std::ostringstream stream;
    const toml::value<std::string> node(text);
    stream << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
    return stream.str();
  }
  std::string operator()(const std::vector<TomlValue>& elements) const {
    std::vector<std::string> texts;
    texts.reserve(elements.size());
    for (const TomlValue& element : elements) texts.push_back(std::visit(*this, element.content));
    return fmt::format("[{}]", fmt::join(texts, ", "));
  }
  std::string operator()(auto scalar) const { return fmt::to_string(scalar); }
};

// A misspelled key is also a missing one, so an unknown key is reported before an invalid value.
struct ParseErrors {
  std::optional<Error> unknown_key;
  std::optional<Error> invalid_value;
};

class TableParser final : public TomlMapper {
 public:
  TableParser(const toml::table& table, std::string prefix,
              const std::filesystem::path& base_directory, ParseErrors& errors)
      : TomlMapper(base_directory), table_(table), prefix_(std::move(prefix)), errors_(errors) {}

  void ParseTable(const TableVisitor& visitor) {
    visitor(*this);
    for (const auto& [key, node] : table_) {
      if (errors_.unknown_key || mapped_nodes_.contains(&node)) continue;
      errors_.unknown_key = MakeInvalidArgument("line {}: unknown key {}{}; expected one of: {}",
                                                node.source().begin.line, prefix_, key.str(),
                                                fmt::join(known_keys_, ", "));
    }
  }

  bool HasKey(std::string_view key) const override { return FindNode(key) != nullptr; }

  void RequireKey(std::string_view key) override {
    if (!HasKey(key)) RejectValue(key, "is required");
  }

  void RejectValue(std::string_view key, std::string_view reason) override {
    if (errors_.invalid_value) return;
    if (const toml::node* node = FindNode(key)) {
      errors_.invalid_value = MakeInvalidArgument(
          "line {}: {}{} = {:.200}: {}", node->source().begin.line, prefix_, key,
          std::visit(ValueFormatter(), ConvertNode(*node).content), reason);
    } else {
      errors_.invalid_value = MakeInvalidArgument("{}{} {}", prefix_, key, reason);
    }
  }

 private:
  // One node for each spelling of `key`.
  std::vector<const toml::node*> FindNodes(std::string_view key) const {
    std::vector<const toml::node*> nodes;
    for (const auto& [name, node] : table_) {
      if (name.length() == key.size() && boost::iequals(name.str(), key)) nodes.push_back(&node);
    }
    return nodes;
  }

  const toml::node* FindNode(std::string_view key) const {
    const std::vector<const toml::node*> nodes = FindNodes(key);
    return nodes.empty() ? nullptr : nodes.front();
  }

  std::vector<const toml::node*> ConsumeSpellings(std::string_view key) {
    known_keys_.emplace_back(key);
    std::vector<const toml::node*> nodes = FindNodes(key);
    mapped_nodes_.insert(nodes.begin(), nodes.end());
    return nodes;
  }

  const toml::node* ConsumeKey(std::string_view key) {
    const std::vector<const toml::node*> nodes = ConsumeSpellings(key);
    if (nodes.size() > 1) {
      RejectValue(key, fmt::format("line {} has this key too, in another letter case",
                                   nodes[1]->source().begin.line));
    }
    return nodes.empty() ? nullptr : nodes.front();
  }

  void ParseSubtable(const toml::table& table, std::string_view name, const TableVisitor& visitor) {
    TableParser(table, fmt::format("{}{}.", prefix_, name), base_directory(), errors_)
        .ParseTable(visitor);
  }

  std::optional<TomlValue> ExchangeValue(std::string_view key,
                                         const TomlValue& /*current*/) override {
    const toml::node* node = ConsumeKey(key);
    if (node == nullptr) return std::nullopt;
    return ConvertNode(*node);
  }

  void VisitTable(std::string_view key, const TableVisitor& visitor) override {
    const toml::node* node = ConsumeKey(key);
    if (node == nullptr) return ParseSubtable(toml::table(), key, visitor);
    if (!node->is_table()) return RejectValue(key, fmt::format("expected a [{}] table", key));
    ParseSubtable(*node->as_table(), key, visitor);
  }

  void VisitTables(std::string_view key, size_t /*current_count*/,
                   const TableVisitor& visitor) override {
    std::vector<const toml::table*> tables;
    for (const toml::node* node : ConsumeSpellings(key)) {
      if (!node->is_array_of_tables() && !(node->is_array() && node->as_array()->empty())) {
        return RejectValue(key, fmt::format("expected [[{}]] tables", key));
      }
      for (const toml::node& element : *node->as_array()) tables.push_back(element.as_table());
    }
    std::ranges::stable_sort(tables, {}, [](auto* table) { return table->source().begin.line; });
    for (size_t index = 0; index < tables.size(); ++index) {
      ParseSubtable(*tables[index], fmt::format("{}[{}]", key, index), visitor);
    }
  }

  const toml::table& table_;
  std::string prefix_;
  ParseErrors& errors_;
  std::vector<std::string> known_keys_;
  std::set<const toml::node*> mapped_nodes_;
};

class TableFormatter final : public TomlMapper {
 public:
  TableFormatter(std::string prefix, std::string& text) : prefix_(std::move(prefix)), text_(text) {}

 private:
  std::optional<TomlValue> ExchangeValue(std::string_view key, const TomlValue& current) override {
    if (!std::holds_alternative<std::monostate>(current.content)) {
      text_ += fmt::format("{} = {}\n", key, std::visit(ValueFormatter(), current.content));
    }
    return std::nullopt;
  }

  void VisitTable(std::string_view key, const TableVisitor& visitor) override {
    text_ += fmt::format("\n[{}{}]\n", prefix_, key);
    FormatSubtable(key, visitor);
  }

  void VisitTables(std::string_view key, size_t current_count,
                   const TableVisitor& visitor) override {
    for (size_t index = 0; index < current_count; ++index) {
      text_ += fmt::format("\n[[{}{}]]\n", prefix_, key);
      FormatSubtable(key, visitor);
    }
  }

  void FormatSubtable(std::string_view key, const TableVisitor& visitor) {
    TableFormatter table(fmt::format("{}{}.", prefix_, key), text_);
    visitor(table);
  }

  std::string prefix_;
  std::string& text_;
};

}  // namespace

Status ParseToml(std::string_view text, const std::filesystem::path& base_directory,
                 const TomlMapper::TableVisitor& map_root) {
  toml::table root;
  try {
    root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return MakeInvalidArgument("line {}: {}", error.source().begin.line, error.description());
  }
  ParseErrors errors;
  TableParser(root, "", base_directory, errors).ParseTable(map_root);
  if (errors.unknown_key) return *errors.unknown_key;
  if (errors.invalid_value) return *errors.invalid_value;
  return {};
}

std::string FormatToml(const TomlMapper::TableVisitor& map_root) {
  std::string text;
  TableFormatter root("", text);
  map_root(root);
  return text;
}

}  // namespace wavelength
