#include "base/logging.h"

#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/json/serialize.hpp>

namespace wavelength {
namespace {

// Writes the message as a JSON string, so that text from a request cannot forge a line.
class QuotedMessageFormatter final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm&,
              spdlog::memory_buf_t& output) override {
    output.append(boost::json::serialize(
        boost::json::string_view(message.payload.data(), message.payload.size())));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<QuotedMessageFormatter>();
  }
};

}  // namespace

void ConfigureLogging(std::string_view node_name) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<QuotedMessageFormatter>('*').set_pattern(
      isatty(STDERR_FILENO)
          ? "%T.%e %l %n: %*"
          : R"({"time":"%Y-%m-%dT%T.%fZ","level":"%l","node":"%n","message":%*})");
  auto logger = std::make_shared<spdlog::logger>(std::string(node_name),
                                                 std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_formatter(std::move(formatter));
  spdlog::set_default_logger(std::move(logger));
  spdlog::cfg::load_env_levels();
}

}  // namespace wavelength
