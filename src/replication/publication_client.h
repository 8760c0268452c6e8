#pragma once

#include <optional>

#include "catalog/title_rights.h"
#include "net/cluster_client.h"
#include "protocol/title.pb.h"

namespace wavelength {

// What viewers get for one title ID.
struct Publication {
  std::string title_id;  // As the catalog spells it; see TitleRegistry::ResolveId.
  uint64_t version = 0;  // 0 if the title is not published.
  std::optional<pb::TitleLabel> label;
  pb::VersionRecord record;  // Of `version`.
  uint64_t revision = 0;
  bool is_taken_down = false;
  // The query of a request that is valid only in this state.
  std::string precondition;
  bool is_durable = false;  // See PublicationClient::VerifyPublication.
  pb::TitleConfirmation confirmation;
  uint64_t store_revision = 0;  // At this read.
  TitleRights rights;           // A removed title keeps them.
};

// A change of what a title has beside its files. An absent field keeps its value.
struct LabelChange {
  std::optional<std::string> name;
  std::optional<std::string> description;
  RightsChange rights;
};

// Invalidates the requests of earlier commands that are still in transit. Each command that may
// change titles calls it first. Returns the query that is valid until the next call. Blocks.
Result<std::string> FenceEarlierRequests(ClusterClient& controllers);

// `query` is empty or starts with '?'. Blocks.
Result<Publication> FetchPublication(ClusterClient& controllers, std::string_view title_id,
                                     std::string_view query = "");

// One change of one title. It fails with kConflict instead of overwriting a version, name,
// description or rights that another command has set since its baseline, or that a command with a
// later baseline has confirmed. Every method blocks.
class PublicationClient {
 public:
  // `baseline` is the state when the command began, by default the present one.
  static Result<PublicationClient> Open(const ClusterAccess& cluster, std::string title_id,
                                        std::optional<Publication> baseline = {});

  const ClusterAccess& cluster() const { return cluster_; }
  const Publication& initial_state() const { return initial_state_; }

  // Whether the initial version is still current, enough origins confirm its files, and the
  // shards' leaders have loaded it. False if publishing it again can achieve that.
  Result<bool> VerifyPublication();

  // Keeps earlier commands from changing `version`, unless it is 0, and those texts of `label` that
  // the title has. Returns whether it has all of them. kConflict if it has another version.
  Result<bool> ConfirmPublication(uint64_t version, const LabelChange& label);

  // Fails if the cluster would refuse the rights that result from `change`.
  Status CheckRights(const RightsChange& change);

  // Absent if no controller has loaded the title.
  Result<std::optional<Duration>> FetchDuration();

  Result<pb::UploadPlan> FetchUploadPlan();
  // The label of `version` applies only if the title has none, and `change` overrides both.
  Status RecordVersion(pb::VersionRecord version, const LabelChange& change,
                       const std::vector<std::string>& failed_origins);
  // Replaces the source of the initial version, if that is still current. It is no new revision.
  Status RecordSource(const pb::TitleSource& source);
  // These two fail with kNotFound if the title is not published. Playing streams continue.
  Status ChangeLabel(const LabelChange& change);
  Status RemoveTitle();

 private:
  using RequestBuilder = std::function<Result<HttpRequest>(const Publication& state)>;

  PublicationClient(const ClusterAccess& cluster, std::string title_id);

  // Confirms each of the stated fields that the title has. Returns the state at that time.
  Result<Publication> ConfirmFields(uint64_t version, const LabelChange& label);
  // Whether the command with this field of a pb::TitleConfirmation began after this one.
  bool IsLaterCommand(uint64_t store_revision) const;
  // Reads the state and sends the request, until no other change comes between the two.
  Status SubmitChange(const RequestBuilder& build_request);
  // Whether a field that equals the baseline may have been set again by another command.
  bool IsReconfirmed(const Publication& state) const;
  Status CheckVersion(const Publication& state, uint64_t new_version) const;
  Result<pb::TitleLabel> MergeLabel(const Publication& state, const LabelChange& change,
                                    const pb::TitleLabel& default_label) const;
  Result<pb::TitleRights> MergeRights(const Publication& state, const RightsChange& change) const;

  ClusterAccess cluster_;
  std::unique_ptr<ClusterClient> controllers_;
  std::string title_id_;
  std::string path_;
  Publication initial_state_;  // At Open.
  Publication baseline_;
  std::optional<uint64_t> first_sent_revision_;  // The precondition of the first request.
};

}  // namespace wavelength
