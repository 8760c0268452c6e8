#include "ingest/picture_geometry.h"

#include <algorithm>

namespace wavelength {
namespace {

// FFmpeg rotates and mirrors pictures ahead of all filters, and `source.visible_area` precedes
// that.
VisibleArea RotateVisibleArea(const SourceMedia& source) {
  VisibleArea area = *source.visible_area;
  const Orientation& orientation = source.display.orientation;
  PictureSize picture_size = source.picture_size;
  if (orientation.is_transposed) {
    std::swap(area.left, area.top);
    std::swap(area.size.width, area.size.height);
    std::swap(picture_size.width, picture_size.height);
  }
  if (orientation.reverses_x) area.left = picture_size.width - area.size.width - area.left;
  if (orientation.reverses_y) area.top = picture_size.height - area.size.height - area.top;
  return area;
}

// Of the pictures whose fields show different instants, by the field that is earlier.
struct CombingCounts {
  int top_first = 0;
  int bottom_first = 0;
  int total = 0;  // Includes the other pictures.
};

Result<CombingCounts> CountCombedPictures(const SourceMedia& source) {
  CombingCounts counts;
  WL_RETURN_IF_ERROR(
      FfmpegCommand("ffmpeg")
          .AddInput(source.path, source.probe_size)
          .AddArguments({"-nostdin", "-map", fmt::format("0:{}", source.video.stream_index)})
          .AddArguments(
              {"-vf", "idet,metadata=print:key=lavfi.idet.multiple.current_frame:file=-:direct=1"})
          .AddArguments({"-f", "null", "-"})
          .Run([&](std::string_view line) {
            counts.total += line.starts_with("lavfi.idet");
            counts.top_first += line.ends_with("=tff");
            counts.bottom_first += line.ends_with("=bff");
          }));
  return counts;
}

// With its option `interlace`, x265 marks each picture as a field, also if it is given whole
// frames. No interlaced format has fewer than 48 fields a second, or fields of over 576 lines.
bool HasFrameFormat(const SourceMedia& source) {
  constexpr double kMinFieldRate = 40;  // Between 30 frames and 48 fields a second.
  constexpr int kMaxFieldHeight = 576;
  const double duration_s = ToSeconds(source.video.end - source.video.start);
  return source.picture_size.height > kMaxFieldHeight ||
         (source.frame_rate < kMinFieldRate &&
          static_cast<double>(source.video.packet_count) < kMinFieldRate * duration_s);
}

}  // namespace

Result<PictureFormats> ListPictureFormats(const SourceMedia& source) {
  PictureFormats formats{.pixel_formats = {source.pixel_format},
                         .has_display_matrix = source.display.is_rotated_or_mirrored};
  bool has_progressive_picture = false;
  const auto parse_entry = [&](std::string_view line) {
    const std::string_view value = line.substr(line.find('=') + 1);
    if (line.starts_with("width=")) formats.widths.emplace(value);
    if (line.starts_with("height=")) formats.heights.emplace(value);
    if (line.starts_with("pix_fmt=")) formats.pixel_formats.emplace(value);
    if (line.starts_with("sample_aspect_ratio=")) formats.sample_aspect_ratios.emplace(value);
    if (line == "side_data_type=3x3 displaymatrix") formats.has_display_matrix = true;
    if (line.starts_with("side_data_type=ATSC A53") || line == "closed_captions=1")
      formats.has_captions = true;
    if (line == "interlaced_frame=0") has_progressive_picture = true;
    if (line == "interlaced_frame=1") formats.has_interlaced_picture = true;
    if (line.starts_with("top_field_first=") && !formats.starts_with_top_field)
      formats.starts_with_top_field = value == "1";
  };
  WL_RETURN_IF_ERROR(
      FfmpegCommand("ffprobe")
          .AddArguments({"-select_streams", std::to_string(source.video.stream_index)})
          .AddArguments({"-skip_frame", "nokey", "-threads", "0", "-of", "default=nw=1"})
          .AddArguments({"-show_entries",
                         "frame=width,height,pix_fmt,sample_aspect_ratio,interlaced_frame,"
                         "top_field_first:frame_side_data=side_data_type:stream=closed_captions"})
          .AddInput(source.path, source.probe_size)
          .Run(parse_entry));
  // FFmpeg's HEVC decoder marks only the pictures that are single fields as interlaced.
  formats.are_fields = source.video.codec == "hevc" && formats.has_interlaced_picture;
  // It keeps that mark until another picture has a timing message.
  const bool has_double_height =
      std::ranges::any_of(formats.heights, [&](const std::string& height) {
        return formats.heights.contains(fmt::to_string(2 * ParseFfmpegNumber(height).value_or(0)));
      });
  if (formats.are_fields && (has_progressive_picture || has_double_height)) {
    return MakeInvalidArgument(
        "the HEVC video changes between pictures that are fields and pictures that are frames; "
        "export it with one of the two");
  }
  if (HasFrameFormat(source)) formats.are_fields = false;
  return formats;
}

void AddCodecCropOptions(FfmpegCommand& command, const SourceMedia& source) {
  // Otherwise FFmpeg rounds the left edge down to an aligned address.
  if (source.video.codec == "h264" || source.video.codec == "hevc")
    command.AddArguments({"-flags:v", "+unaligned"});
  if (source.video.codec == "hevc") command.AddArguments({"-apply_defdispwin:v", "1"});
}

std::string BuildWeaveFilters(const SourceMedia& source) {
  if (!source.pictures.are_fields) return "";
  const bool is_top_first = source.pictures.starts_with_top_field.value_or(true);
  // `select` drops a field whose partner is lost, which would swap the lines of all later frames.
  // `weave` gives a frame the time of its second field. No interlaced format is taller than wide,
  // so a ratio that makes the frame so is that of a single field.
  return fmt::format(
      "select='eq(mod(selected_n,2),eq(interlace_type,{}))',weave=first_field={},settb=AVTB,"
      "setpts=PTS-0.5/FRAME_RATE/TB,setsar='if(lt(dar,1),2*sar,sar)':max=10000,",
      is_top_first ? "BOTTOMFIRST" : "TOPFIRST", is_top_first ? "top" : "bottom");
}

Result<std::string> BuildDeinterlaceFilter(const SourceMedia& source) {
  // Above the rate at which `idet` takes the detail of a progressive film for combing.
  constexpr double kMinCombedFraction = 0.02;
  // A lower share of one order means that the order changes, or that the detection is unsure.
  constexpr double kMinOrderFraction = 0.9;
  if (source.pictures.are_fields) return std::string("yadif=mode=send_field,");
  const bool is_interlaced = source.field_order != FieldOrder::kProgressive;
  const std::string filter = fmt::format("yadif=deint={}", is_interlaced ? "all" : "interlaced");
  if (!is_interlaced && !source.pictures.has_interlaced_picture) return filter + ',';
  WL_ASSIGN_OR_RETURN(const CombingCounts counts, CountCombedPictures(source));
  const double combed_count = counts.top_first + counts.bottom_first;
  if (combed_count <= kMinCombedFraction * counts.total) return filter + ',';
  // A codec such as v210 has no field order, so only the container states it.
  std::string_view parity =
      !source.pictures.has_interlaced_picture && source.field_order == FieldOrder::kBottomFirst
          ? "bff"
          : "auto";
  // The marks of HEVC frames that are coded as fields alternate, so only the first states the
  // order.
  if (source.video.codec == "hevc" && source.pictures.has_interlaced_picture)
    parity = source.pictures.starts_with_top_field.value_or(true) ? "tff" : "bff";
  if (counts.top_first >= kMinOrderFraction * combed_count) parity = "tff";
  if (counts.bottom_first >= kMinOrderFraction * combed_count) parity = "bff";
  return fmt::format("{}:mode=send_field:parity={},", filter, parity);
}

std::string BuildCropFilter(const SourceMedia& source) {
  if (!source.visible_area) return "";
  const VisibleArea area = RotateVisibleArea(source);
  // The picture is already smaller if its codec states the same area.
  return fmt::format(
      "crop=w='min(iw,{})':h='min(ih,{})':x='min({},iw-ow)':y='min({},ih-oh)':exact=1:"
      "keep_aspect={:d},",
      area.size.width, area.size.height, area.left, area.top, area.has_display_aspect_ratio);
}

}  // namespace wavelength
