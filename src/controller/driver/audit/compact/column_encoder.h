#pragma once

#include "controller/driver/audit/compact/column_model.h"

namespace wavelength {

// Builds the ColumnModel of a sequence of values, and codes them with it. It must be given the same
// sequence three times, with a call of FinishPass after the first and after the second. The strings
// must stay valid only during each call.
class ColumnEncoder {
 public:
  ColumnEncoder();
  ColumnEncoder(const ColumnEncoder&) = delete;
  ColumnEncoder& operator=(const ColumnEncoder&) = delete;
  ~ColumnEncoder();

  void PutNumber(ColumnId id, uint64_t number);
  void PutString(ColumnId id, std::string_view text);
  void FinishPass();

  // In the last pass: the code of the values since the previous call, for a ValueReader.
  std::string TakeCode() { return encoder_.TakeCode(); }
  const ColumnModel& model() const { return model_; }

 private:
  enum class Pass : uint8_t { kCountValues, kCountTokens, kEncode };
  struct Statistics;

  Statistics& GetStatistics(ColumnId id);
  void PutToken(ColumnId id, Token token);

  Pass pass_ = Pass::kCountValues;
  std::vector<std::unique_ptr<Statistics>> statistics_;  // By ColumnId.
  ColumnModel model_;
  RansEncoder encoder_;
};

}  // namespace wavelength
