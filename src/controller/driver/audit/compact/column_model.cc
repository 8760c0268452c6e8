#include "controller/driver/audit/compact/column_model.h"

#include "controller/driver/audit/compact/varint.h"

namespace wavelength {
namespace {

void AppendTable(const SymbolTable& table, std::string& output) {
  AppendVarint(table.entries().size(), output);
  uint32_t next_symbol = 0;
  for (const SymbolTable::Entry& entry : table.entries()) {
    AppendVarint(entry.symbol - next_symbol, output);
    AppendVarint(entry.frequency, output);
    next_symbol = entry.symbol + 1;
  }
}

// The result is empty only if `reader` has failed.
SymbolTable TakeTable(VarintReader& reader, uint32_t symbol_count) {
  std::vector<SymbolTable::Entry> entries(reader.TakeCount());
  uint64_t next_symbol = 0;
  uint64_t free_slot_count = kTotalFrequency;
  for (SymbolTable::Entry& entry : entries) {
    const uint64_t symbol_gap = reader.TakeVarint();
    const uint64_t frequency = reader.TakeVarint();
    if (symbol_gap >= symbol_count - next_symbol || frequency == 0 || frequency > free_slot_count) {
      reader.SetFailed();
      break;
    }
    entry = {static_cast<uint16_t>(next_symbol + symbol_gap), static_cast<uint16_t>(frequency)};
    next_symbol = entry.symbol + 1;
    free_slot_count -= frequency;
  }
  if (free_slot_count != 0) reader.SetFailed();
  return reader.has_failed() ? SymbolTable() : SymbolTable(std::move(entries));
}

}  // namespace

Result<ColumnModel> ColumnModel::Parse(std::string_view data) {
  ColumnModel model;
  VarintReader reader(data);
  while (!reader.remaining_input().empty()) {
    const uint64_t id = reader.TakeVarint();
    if (id >= kColumnCount) return MakeError(ErrorCode::kDataLoss, "the model has column {}", id);
    Column& column = *(model.columns[id] = std::make_unique<Column>());
    column.tokens = TakeTable(reader, kTokenCount);
    column.bytes.resize(std::min(reader.TakeCount(), kByteTableCount));
    for (SymbolTable& table : column.bytes) table = TakeTable(reader, 256);
    column.numbers.resize(reader.TakeCount());
    for (uint64_t& number : column.numbers) number = reader.TakeVarint();
    column.strings.resize(reader.TakeCount());
    for (std::string& text : column.strings) text = reader.TakeBytes(reader.TakeVarint());
  }
  if (reader.has_failed()) return MakeError(ErrorCode::kDataLoss, "the model is malformed");
  return model;
}

std::string ColumnModel::Serialize() const {
  std::string output;
  for (size_t id = 0; id < columns.size(); ++id) {
    if (!columns[id]) continue;
    const Column& column = *columns[id];
    AppendVarint(id, output);
    AppendTable(column.tokens, output);
    AppendVarint(column.bytes.size(), output);
    for (const SymbolTable& table : column.bytes) AppendTable(table, output);
    AppendVarint(column.numbers.size(), output);
    for (const uint64_t number : column.numbers) AppendVarint(number, output);
    AppendVarint(column.strings.size(), output);
    for (const std::string& text : column.strings) {
      AppendVarint(text.size(), output);
      output += text;
    }
  }
  return output;
}

std::string_view ValueReader::TakeString(ColumnId id, size_t max_size, std::string& buffer) {
  const Column* column = model_.columns[id].get();
  const auto [kind, magnitude] = TakeToken(column);
  if (has_failed_) return {};
  if (kind == TokenKind::kDictionary && magnitude < column->strings.size()) {
    return column->strings[magnitude];
  }
  if (kind != TokenKind::kLiteral || magnitude > max_size ||
      std::min<size_t>(magnitude, kByteTableCount) > column->bytes.size()) {
    has_failed_ = true;
    return {};
  }
  buffer.resize(magnitude);
  for (size_t position = 0; position < magnitude; ++position) {
    const SymbolTable& table = column->bytes[std::min(position, kByteTableCount - 1)];
    buffer[position] = static_cast<char>(decoder_.TakeSymbol(table));
  }
  return buffer;
}

}  // namespace wavelength
