#include "replication/publication_client.h"

#include "base/number_text.h"
#include "base/quoted_text.h"
#include "replication/message_body.h"
#include "replication/rights_record.h"
#include "replication/title_record.h"

namespace wavelength {
namespace {

constexpr Duration kControllerTimeout = 30s;
// An attempt is repeated only because another command has made progress.
constexpr int kMaxAttemptCount = 100;

Result<pb::PublicationState> RequestState(ClusterClient& controllers, HttpRequest request) {
  WL_ASSIGN_OR_RETURN(const std::string body,
                      controllers.FetchBody(std::move(request), {.timeout = kControllerTimeout}));
  return ParseMessageBody<pb::PublicationState>(body);
}

std::string GetStringField(const boost::json::value& object, const char* pointer) {
  std::error_code ignored;
  const boost::json::value* field = object.find_pointer(pointer, ignored);
  return field && field->is_string() ? std::string(field->get_string()) : "";
}

Error MakeSupersededError(std::string_view title_id, std::string_view change) {
  return MakeError(ErrorCode::kConflict,
                   "another command has {} title {} meanwhile; repeat this one to override that",
                   change, QuoteText(title_id));
}

std::string FormatPublicationPath(std::string_view title_id) {
  return "/v1/publications/" + EncodeUrlComponent(title_id);
}

// Null if the title is not listed.
Result<boost::json::value> FetchListedTitle(ClusterClient& controllers, std::string_view title_id) {
  Result<boost::json::value> title =
      controllers.FetchJson({.target = "/v1/titles/" + EncodeUrlComponent(title_id)});
  if (!title && title.error().code == ErrorCode::kNotFound) return boost::json::value();
  return title;
}

Status AddListedTitle(ClusterClient& controllers, std::string_view title_id, Publication& state) {
  WL_ASSIGN_OR_RETURN(const boost::json::value title, FetchListedTitle(controllers, title_id));
  if (title.is_null()) return {};
  state.version = ParseHexWord(GetStringField(title, "/version")).value_or(0);
  state.label.emplace();
  state.label->set_name(GetStringField(title, "/name"));
  state.label->set_description(GetStringField(title, "/description"));
  return {};
}

}  // namespace

Result<Publication> FetchPublication(ClusterClient& controllers, std::string_view title_id,
                                     std::string_view query) {
  WL_ASSIGN_OR_RETURN(
      const pb::PublicationState reply,
      RequestState(controllers, {.target = FormatPublicationPath(title_id) + std::string(query)}));
  Publication state;
  const pb::TitleRecord& record = reply.record();
  state.title_id = record.title_id();
  const pb::VersionRecord* current = FindVersion(record, record.current_version());
  if (current && current->has_label()) {
    state.label = current->label();
  } else if (current || record.revision() == 0) {
    // A generated title, or one of release 0.1.1, has its text only in its catalog file.
    const Status status = AddListedTitle(controllers, title_id, state);
    if (!status && status.error().code != ErrorCode::kUnavailable) return status.error();
  }
  state.version = record.current_version();
  if (current) state.record = *current;
  state.revision = record.revision();
  state.rights = DecodeRights(record.rights());
  state.is_taken_down = record.is_taken_down();
  state.precondition = fmt::format("revision={}&fence={}&confirmation={}",
                                   FormatHexWord(record.revision()), FormatHexWord(reply.fence()),
                                   FormatHexWord(SumConfirmation(reply.confirmation())));
  state.confirmation = reply.confirmation();
  state.store_revision = reply.store_revision();
  state.is_durable = reply.is_durable();
  return state;
}

Result<std::string> FenceEarlierRequests(ClusterClient& controllers) {
  WL_ASSIGN_OR_RETURN(const auto state,
                      RequestState(controllers, {.method = "POST", .target = "/v1/catalog/fence"}));
  return "fence=" + FormatHexWord(state.fence());
}

PublicationClient::PublicationClient(const ClusterAccess& cluster, std::string title_id)
    : cluster_(cluster),
      controllers_(std::make_unique<ClusterClient>(cluster)),
      title_id_(std::move(title_id)),
      path_(FormatPublicationPath(title_id_)) {}

Result<PublicationClient> PublicationClient::Open(const ClusterAccess& cluster,
                                                  std::string title_id,
                                                  std::optional<Publication> baseline) {
  PublicationClient client(cluster, std::move(title_id));
  WL_ASSIGN_OR_RETURN(client.initial_state_,
                      FetchPublication(*client.controllers_, client.title_id_));
  client.title_id_ = client.initial_state_.title_id;
  client.path_ = FormatPublicationPath(client.title_id_);
  client.baseline_ = std::move(baseline).value_or(client.initial_state_);
  return client;
}

Result<bool> PublicationClient::VerifyPublication() {
  WL_ASSIGN_OR_RETURN(const Publication state,
                      FetchPublication(*controllers_, title_id_, "?verify=1"));
  WL_RETURN_IF_ERROR(CheckVersion(state, initial_state_.version));
  return state.is_durable;
}

Result<bool> PublicationClient::ConfirmPublication(uint64_t version, const LabelChange& label) {
  WL_ASSIGN_OR_RETURN(const Publication state, ConfirmFields(version, label));
  if (state.version == 0) return MakeSupersededError(title_id_, "removed");
  if (version != 0 && state.version != version) return MakeSupersededError(title_id_, "published");
  return label.rights.ApplyTo(state.rights) == state.rights && state.label &&
         label.name.value_or(state.label->name()) == state.label->name() &&
         label.description.value_or(state.label->description()) == state.label->description();
}

Result<Publication> PublicationClient::ConfirmFields(uint64_t version, const LabelChange& label) {
  Publication state = initial_state_;
  for (int attempt = 1;; ++attempt) {
    const uint64_t start = baseline_.store_revision;
    pb::TitleConfirmation confirmation;
    if (version != 0 && version == state.version) confirmation.set_version_store_revision(start);
    if (state.label && label.name == state.label->name())
      confirmation.set_name_store_revision(start);
    if (state.label && label.description == state.label->description())
      confirmation.set_description_store_revision(start);
    if (!label.rights.empty() && label.rights.ApplyTo(state.rights) == state.rights)
      confirmation.set_rights_store_revision(start);
    if (SumConfirmation(confirmation) == 0) return state;
    HttpRequest request{
        .method = "PUT",
        .target = fmt::format("{}/confirmation?revision={}", path_, FormatHexWord(state.revision)),
        .body = confirmation.SerializeAsString()};
    WL_ASSIGN_OR_RETURN(const HttpResponse response,
                        controllers_->Send(std::move(request), {.timeout = kControllerTimeout}));
    if (response.status != kStaleRequestStatus || attempt == kMaxAttemptCount) {
      WL_RETURN_IF_ERROR(CheckHttpStatus(response));
      return state;
    }
    WL_ASSIGN_OR_RETURN(state, FetchPublication(*controllers_, title_id_));
  }
}

bool PublicationClient::IsLaterCommand(uint64_t store_revision) const {
  return baseline_.store_revision != 0 && store_revision > baseline_.store_revision;
}

Status PublicationClient::CheckRights(const RightsChange& change) {
  if (change.empty()) return {};
  const pb::TitleRights rights = EncodeRights(initial_state_.rights, change);
  WL_RETURN_IF_ERROR(controllers_->FetchBody(
      {.method = "POST", .target = "/v1/catalog/rights-check", .body = rights.SerializeAsString()},
      {.timeout = kControllerTimeout}));
  return {};
}

Result<std::optional<Duration>> PublicationClient::FetchDuration() {
  const Result<boost::json::value> title = FetchListedTitle(*controllers_, title_id_);
  if (!title && title.error().code != ErrorCode::kUnavailable) return title.error();
  std::error_code ignored;
  const boost::json::value* field = title ? title->find_pointer("/duration_s", ignored) : nullptr;
  if (!field || !field->is_number()) return std::nullopt;
  return FromSeconds(field->to_number<double>());
}

Result<pb::UploadPlan> PublicationClient::FetchUploadPlan() {
  WL_ASSIGN_OR_RETURN(
      const std::string body,
      controllers_->FetchBody({.target = path_ + "/origins"}, {.timeout = kControllerTimeout}));
  return ParseMessageBody<pb::UploadPlan>(body);
}

Status PublicationClient::RecordVersion(pb::VersionRecord version, const LabelChange& change,
                                        const std::vector<std::string>& failed_origins) {
  WL_RETURN_IF_ERROR(ConfirmFields(version.manifest().version(), change));
  const pb::TitleLabel default_label = version.label();
  const std::string query =
      "failed_origins=" + EncodeUrlComponent(fmt::to_string(fmt::join(failed_origins, ",")));
  return SubmitChange([&](const Publication& state) -> Result<HttpRequest> {
    WL_RETURN_IF_ERROR(CheckVersion(state, version.manifest().version()));
    WL_ASSIGN_OR_RETURN(*version.mutable_label(), MergeLabel(state, change, default_label));
    if (!change.rights.empty()) {
      WL_ASSIGN_OR_RETURN(*version.mutable_rights(), MergeRights(state, change.rights));
    }
    return HttpRequest{.method = "PUT",
                       .target = fmt::format("{}?{}&{}", path_, query, state.precondition),
                       .body = version.SerializeAsString()};
  });
}

Status PublicationClient::RecordSource(const pb::TitleSource& source) {
  HttpRequest request{
      .method = "PUT",
      .target = fmt::format("{}/source?version={}", path_, FormatHexWord(initial_state_.version)),
      .body = source.SerializeAsString()};
  WL_RETURN_IF_ERROR(controllers_->FetchBody(std::move(request), {.timeout = kControllerTimeout}));
  return {};
}

Status PublicationClient::ChangeLabel(const LabelChange& change) {
  return SubmitChange([&](const Publication& state) -> Result<HttpRequest> {
    if (state.version == 0) return MakeNotPublishedError(title_id_);
    WL_ASSIGN_OR_RETURN(const pb::TitleLabel label, MergeLabel(state, change, {}));
    pb::TitleUpdate update;
    update.set_name(label.name());
    update.set_description(label.description());
    if (!change.rights.empty()) {
      WL_ASSIGN_OR_RETURN(*update.mutable_rights(), MergeRights(state, change.rights));
    }
    return HttpRequest{.method = "PATCH",
                       .target = path_ + '?' + state.precondition,
                       .body = update.SerializeAsString()};
  });
}

Status PublicationClient::RemoveTitle() {
  if (initial_state_.version == 0) return MakeNotPublishedError(title_id_);
  return SubmitChange([&](const Publication& state) -> Result<HttpRequest> {
    WL_RETURN_IF_ERROR(CheckVersion(state, 0));
    return HttpRequest{.method = "DELETE", .target = path_ + '?' + state.precondition};
  });
}

Status PublicationClient::SubmitChange(const RequestBuilder& build_request) {
  for (int attempt = 1;; ++attempt) {
    WL_ASSIGN_OR_RETURN(const Publication state, FetchPublication(*controllers_, title_id_));
    WL_ASSIGN_OR_RETURN(HttpRequest request, build_request(state));
    if (!first_sent_revision_) first_sent_revision_ = state.revision;
    WL_ASSIGN_OR_RETURN(const HttpResponse response,
                        controllers_->Send(std::move(request), {.timeout = kControllerTimeout}));
    if (response.status != kStaleRequestStatus || attempt == kMaxAttemptCount)
      return CheckHttpStatus(response);
  }
}

bool PublicationClient::IsReconfirmed(const Publication& state) const {
  // A request whose reply was lost may have taken effect, and must not do so twice.
  if (first_sent_revision_ && state.revision != *first_sent_revision_) return true;
  const auto get_fields = [](const Publication& publication) {
    return std::tuple(publication.version, publication.is_taken_down, publication.rights,
                      publication.label.value_or(pb::TitleLabel()).SerializeAsString());
  };
  return !baseline_.precondition.empty() && state.revision != baseline_.revision &&
         get_fields(state) == get_fields(baseline_);
}

Status PublicationClient::CheckVersion(const Publication& state, uint64_t new_version) const {
  if (state.version == new_version) return {};
  if (state.version == baseline_.version && !IsReconfirmed(state) &&
      !IsLaterCommand(state.confirmation.version_store_revision())) {
    return {};
  }
  return MakeSupersededError(title_id_, state.version == 0 ? "removed" : "published");
}

Result<pb::TitleLabel> PublicationClient::MergeLabel(const Publication& state,
                                                     const LabelChange& change,
                                                     const pb::TitleLabel& default_label) const {
  const pb::TitleLabel current = state.label.value_or(default_label);
  const pb::TitleLabel initial = baseline_.label.value_or(default_label);
  pb::TitleLabel label;
  label.set_name(change.name.value_or(current.name()));
  label.set_description(change.description.value_or(current.description()));
  const auto is_overwritten = [&](const auto& get_text, uint64_t confirmation) {
    return get_text(current) != get_text(label) &&
           (get_text(current) != get_text(initial) || IsReconfirmed(state) ||
            IsLaterCommand(confirmation));
  };
  if (is_overwritten(std::mem_fn(&pb::TitleLabel::name),
                     state.confirmation.name_store_revision()) ||
      is_overwritten(std::mem_fn(&pb::TitleLabel::description),
                     state.confirmation.description_store_revision())) {
    return MakeSupersededError(title_id_, "changed the name or description of");
  }
  return label;
}

Result<pb::TitleRights> PublicationClient::MergeRights(const Publication& state,
                                                       const RightsChange& change) const {
  const TitleRights rights = change.ApplyTo(state.rights);
  const auto is_overwritten = [&](auto field) {
    return state.rights.*field != rights.*field &&
           (state.rights.*field != baseline_.rights.*field || IsReconfirmed(state) ||
            IsLaterCommand(state.confirmation.rights_store_revision()));
  };
  if (is_overwritten(&TitleRights::available_from) ||
      is_overwritten(&TitleRights::available_until) || is_overwritten(&TitleRights::territories)) {
    return MakeSupersededError(title_id_, "set the rights of");
  }
  return EncodeRights(state.rights, change);
}

}  // namespace wavelength
