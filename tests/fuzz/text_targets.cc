// Files and values that users write.

#include "base/cluster_config.h"
#include "base/table_reader.h"
#include "base/unit_text.h"
#include "media/trace.h"
#include "scenario/request_source.h"
#include "tests/fuzz/fuzz_target.h"

namespace wavelength {
namespace {

bool FuzzUnits(std::string_view input) {
  const Result<Bytes> size = ParseBytes(input);
  const Result<Rate> rate = ParseRate(input);
  WL_CHECK(!size || (*size >= 0_B && !FormatBytes(*size).empty()));
  WL_CHECK(!rate || (*rate >= Rate() && !FormatRate(*rate).empty()));
  return size || rate;
}

SeedInputs MakeUnitSeeds() { return {"4 MiB", "512kb", "1048576", "2.5 Gb/s", "10 Mbit/s"}; }

const FuzzRegistration kUnits("units", {FuzzUnits, MakeUnitSeeds});

bool FuzzTable(std::string_view input) {
  const std::vector<TableColumn> columns{{"count"}, {"ratio", true, {"share"}}, {"flag", false}};
  const auto read_row = [](const TableRow& row) -> Status {
    WL_RETURN_IF_ERROR(row.GetInteger("count"));
    WL_ASSIGN_OR_RETURN(const double ratio, row.GetNumber("ratio"));
    WL_CHECK(std::isfinite(ratio));
    if (row.HasColumn("flag")) WL_RETURN_IF_ERROR(row.GetBoolean("flag"));
    return {};
  };
  return ReadTable(input, columns, read_row).has_value();
}

SeedInputs MakeTableSeeds() {
  return {"count,ratio,flag\n1,0.5,yes\n# comment\n\"2\",1e3,0\n",
          "\xef\xbb\xbfTitle\r\nShare;Count\r\n0,5;1.000.000\r\n\r\n",
          "count\tratio\tnote\n-7\t2\t\"two\nlines\"\n"};
}

const FuzzRegistration kTable("table", {FuzzTable, MakeTableSeeds});

bool FuzzTrace(std::string_view input) {
  const Result<ImportedTrace> trace = ParseTrace(input);
  if (trace) ValidateFrameIndex(trace->frames).value();
  return trace.has_value();
}

SeedInputs MakeTraceSeeds() {
  return {"time_s,size_bytes,keyframe\n0,70,1\n0.5,20,0\n",
          "70\n20\n",
          "Frame No.\tFrametype\tTime[ms]\tLength [byte]\n1\tI\t0\t70\n2\tP\t80\t20\n3\tB\t40\t9\n",
          "# Frame  Time [ms]  Type  Size [Bit]\n0\t0.0\tIDR\t560\n1\t40.0\tP\t160\n",
          "packet,0.000000,N/A,70,K_\npacket,0.500000,0.000000,20,__\n",
          "frame,1,0.000000,70,I\nframe,0,0.500000,20,P\n",
          "packet|pts_time=0|size=70|flags=K_\npacket|pts_time=0.5|size=20|flags=__\n",
          "[PACKET]\ndts_time=0\nsize=70\nflags=K_\n[/PACKET]\n",
          R"({"packets": [{"dts_time": "0", "size": "70", "flags": "K_"}]})"};
}

const FuzzRegistration kTrace("trace", {FuzzTrace, MakeTraceSeeds});

bool FuzzClusterConfig(std::string_view input) {
  const Result<ClusterConfig> config = ParseClusterConfig(input, "/base");
  if (config) ParseClusterConfig(FormatClusterConfig(*config), "/base").value();
  return config.has_value();
}

SeedInputs MakeClusterConfigSeeds() {
  return {R"(secret_file = "secret"
operator_token_file = "token"
byte_scale = 0.5
tls = {ca_file = "ca", certificate_file = "certificate", key_file = "key"}
admission = {policy = "profile", max_capacity_drop = 0.3, default_queue_wait_s = 6}
region = [{name = "north", shard = 0, subnets = ["192.0.2.0/24", "2001:db8::/32"]}]
store = [{name = "s", data_directory = "s", http_port = 1, client_port = 2, peer_port = 3}]
controller = [{name = "c", data_directory = "c", http_port = 4, control_port = 5}]
[[relay]]
name = "r"
region = "north"
public_url = "https://video.example/"
http_port = 6
probe_port = 7
ingress = 1000000000
egress = "2.5 Gb/s"
buffer = "4 GiB"
)"};
}

const FuzzRegistration kClusterConfig("cluster_config",
                                      {FuzzClusterConfig, MakeClusterConfigSeeds});

bool CheckFirstRequests(const Scenario& scenario) {
  constexpr int kMaxRequestCount = 100;
  const auto source = OpenRequestSource(scenario);
  if (!source) return false;
  Duration previous_time{};
  for (int count = 0; count < kMaxRequestCount; ++count) {
    const std::optional<ViewerRequest> request = (*source)->ReadNext();
    if (!request) break;
    WL_CHECK(request->time >= previous_time && request->time <= scenario.duration);
    WL_CHECK(request->viewer >= 0 && request->position >= 0 && request->position <= 1);
    previous_time = request->time;
    if (request->action != ViewerAction::kPlay) continue;
    WL_CHECK(std::cmp_less(request->title_index, scenario.catalog.title_count));
    WL_CHECK(std::cmp_less(request->region_index, scenario.topology.region_count));
  }
  return true;
}

bool FuzzScenario(std::string_view input) {
  Result<Scenario> scenario = ParseScenario(input, "/base");
  if (!scenario) return false;
  scenario->requests_file.clear();  // The input must not select a file to open.
  return CheckFirstRequests(*scenario);
}

SeedInputs MakeScenarioSeeds() { return ReadInputFiles("scenarios"); }

const FuzzRegistration kScenario("scenario", {FuzzScenario, MakeScenarioSeeds});

bool FuzzRequests(std::string_view input) {
  return CheckFirstRequests({.requests_file = WriteScratchFile("requests.csv", input)});
}

SeedInputs MakeRequestSeeds() {
  return {
      "time_s,viewer,action,title,region,client_buffer_bytes,position\n"
      "0.5,1,play,title-3,region-0,4194304,0\n2,1,pause,,,,\n20,1,seek,,,,0.4\n21,1,stop,,,,\n"};
}

const FuzzRegistration kRequests("requests", {FuzzRequests, MakeRequestSeeds});

}  // namespace
}  // namespace wavelength
