#pragma once

#include "controller/driver/audit/compact/column_encoder.h"

// Turns the serialized batches of a block into the values of columns and back, byte for byte. A
// message is the string of its tags followed by its values, and a number that is near a prediction
// is its difference from that.
namespace wavelength {

// Fails for a malformed message. One that a serializer of Protocol Buffers would have written
// differently, as with a padded varint, may succeed and decode to other bytes.
Status EncodeBatches(std::span<const std::string> batches, ColumnEncoder& encoder);

// `total_size` is the sum of the batches' sizes.
Result<std::vector<std::string>> DecodeBatches(const ColumnModel& model, std::string_view code,
                                               size_t batch_count, size_t total_size);

}  // namespace wavelength
