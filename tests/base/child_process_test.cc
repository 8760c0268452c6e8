#include "base/child_process.h"

#include <gmock/gmock.h>

#include <csignal>
#include <thread>

namespace wavelength {
namespace {

using ::testing::HasSubstr;

TEST(ChildProcessTest, PassesInputArgumentsAndEnvironmentVerbatim) {
  const ProcessOptions options{.arguments = {"sh", "-c", R"(cat; echo "$0 $HOME")", "a;b $c"},
                               .environment = {"HOME=/override"}};
  EXPECT_EQ(RunProcess(options, "input ").value(), "input a;b $c /override\n");
}

TEST(ChildProcessTest, ReportsExitStatusAndStandardError) {
  const auto result = RunProcess({.arguments = {"sh", "-c", "echo broken >&2; exit 3"}});
  EXPECT_EQ(result.error().message, "sh exited with status 3: broken");
}

TEST(ChildProcessTest, NamesAMissingProgram) {
  EXPECT_THAT(ChildProcess::Start({.arguments = {"no-such-program"}}).error().message,
              HasSubstr("no-such-program"));
}

TEST(ChildProcessTest, ReportsTheTerminatingSignal) {
  ChildProcess process = ChildProcess::Start({.arguments = {"sleep", "600"}}).value();
  EXPECT_EQ(process.WaitForExit(0s), std::nullopt);
  process.SendSignal(SIGTERM);
  EXPECT_EQ(process.WaitForExit(), 128 + SIGTERM);
}

TEST(ChildProcessTest, DiesWithTheThreadThatStartedIt) {
  std::optional<ChildProcess> process;
  std::thread([&] {
    process.emplace(ChildProcess::Start({.arguments = {"sleep", "600"}}).value());
  }).join();
  EXPECT_EQ(process->WaitForExit(60s), 128 + SIGKILL);
}

}  // namespace
}  // namespace wavelength
