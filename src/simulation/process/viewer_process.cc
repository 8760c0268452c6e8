#include "simulation/process/viewer_process.h"

#include "catalog/title_generator.h"
#include "scenario/scenario_cluster.h"
#include "scenario/viewer_commands.h"

namespace wavelength {

ViewerProcess::ViewerProcess(SimulatedWorld& world, SimulatedHost& host, const ViewerRequest& play)
    : RequestingProcess(world, host),
      title_(world.titles.FindById(FormatGeneratedTitleId(play.title_index))->title),
      shard_(world.GetShardOfRegion(FormatRegionName(play.region_index))),
      controller_names_(world.ListControllers(shard_)),
      controllers_{controller_names_.size(), world.random.DrawIndex(controller_names_.size())},
      recorder_(play.viewer, /*is_slow=*/false, now() - world.clock.now()),
      core_(BuildPlayCall(play), controllers_, *this) {
  recorder_.SetCommandTime(play.time);
  core_.Start(now());
}

StreamCall ViewerProcess::BuildPlayCall(const ViewerRequest& play) {
  StreamCall call = MakePlayCall(play, title_->duration());
  call.stream_id = MakeStreamId(shard_, world().random.DrawBits());
  return call;
}

void ViewerProcess::ApplyRequest(const ViewerRequest& request) {
  recorder_.SetCommandTime(request.time);
  if (request.action != ViewerAction::kVanish) {
    return ApplyViewerRequest(request, title_->duration(), core_, now());
  }
  core_.AdvancePlayout(now());
  Record(recorder_.MakeVanishEvent(now()));
}

void ViewerProcess::HandleMessage(SocketId socket, const SimulatedMessage& message) {
  if (const auto* data = std::get_if<MediaDataMessage>(&message)) {
    core_.HandleMediaData(data->size, frames_->Consume(*data), data->source.rendition, now());
  } else if (const auto* header = std::get_if<MediaHeaderMessage>(&message)) {
    core_.HandleMediaResponse(header->clock, media_request_time_, now());
  } else if (std::holds_alternative<MediaEndMessage>(message)) {
    core_.HandleMediaEnd(now());
  } else if (std::holds_alternative<MediaRefusal>(message)) {
    core_.HandleMediaFailure(MediaFailure::kRejected, now());
  } else {
    CompleteRequest(socket, &message);
  }
}

void ViewerProcess::HandleClose(SocketId socket) {
  if (socket == media_socket_) core_.HandleMediaFailure(MediaFailure::kConnectionLost, now());
  CompleteRequest(socket, nullptr);
}

Instant ViewerProcess::Flush() {
  core_.HandleTimer(now());
  return core_.GetNextDeadline();
}

void ViewerProcess::SendCall(CallAttempt attempt, const StreamCall& call, Duration timeout) {
  SendRequest(controller_names_[attempt.controller_index], call, timeout,
              [this, attempt](const SimulatedMessage* reply) {
                if (reply == nullptr) return core_.HandleCallFailure(attempt, "no reply", now());
                core_.HandleReply(attempt, std::get<StreamReply>(*reply), now());
              });
}

void ViewerProcess::OpenMedia(const StreamReply& location, Bytes offset) {
  media_socket_ = Connect(location.relay);
  media_request_time_ = now();
  Send(media_socket_, MediaRequest{location.stream_id, location.generation, offset});
}

void ViewerProcess::Record(std::optional<ViewerEvent> event) {
  if (!event) return;
  if (world().trace != nullptr) {
    std::string line = FormatViewerEvent(*event);
    line.pop_back();
    world().Trace(fmt::format("{} event stream_id: {} {} level: {} playout_us: {}", host().name(),
                              event->stream_id, line, core_.buffer().level().count(),
                              core_.buffer().position().count()));
  }
  world().viewer_events.push_back(std::move(*event));
}

}  // namespace wavelength
