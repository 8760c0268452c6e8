#pragma once

#include <string>

#include "ingest/ffmpeg_process.h"
#include "ingest/source_probe.h"

// Turns a source's decoded pictures into progressive frames that show only the visible area.
namespace wavelength {

// Decodes each keyframe, because each can have other parameter sets, as where recordings are
// concatenated. Refuses video that codes only some of its fields as separate pictures.
Result<PictureFormats> ListPictureFormats(const SourceMedia& source);

// Adds the input options with which the decoder applies the visible area that its codec states.
void AddCodecCropOptions(FfmpegCommand& command, const SourceMedia& source);

// These return FFmpeg filters that each end with a comma. They apply in this order.

// Joins the fields that are coded as separate pictures.
std::string BuildWeaveFilters(const SourceMedia& source);
// Makes a frame of each field of interlaced video, unless both fields always show the same instant.
// Decodes such video, because files state the field order wrongly, or mark progressive film as
// interlaced.
Result<std::string> BuildDeinterlaceFilter(const SourceMedia& source);
// Applies the visible area that the container states.
std::string BuildCropFilter(const SourceMedia& source);

}  // namespace wavelength
