// The handlers of `toruscast config push`, `config show` and `force-fence`.
#include "daemon/session.h"
#include "manifest/encoding.h"
#include "reconfig/saved_history.h"

namespace toruscast {

Session::Progress Session::handle(const request::PushChange& request, Turn turn) {
  reconfig::ManifestService& service = core_.replica().manifests();
  const auto progress = decode_change(request.change).and_then([&](const ManifestChange& change) {
    return service.pusher().push(change, turn.now, origin());
  });
  if (!progress) return answer(reply::Refused{progress.error()});
  needs_step_ = true;
  using enum reconfig::ChangeProgress::Stage;
  return answer(reply::ChangeProgress{progress->stage >= kCertified, progress->stage == kInForce,
                                      core_.settings().manifest, progress->obstacle});
}

Session::Progress Session::handle(const request::ForceFence&, Turn) {
  needs_step_ = true;
  return answer_operation("force-fence", core_.replica().force_fence());
}

Session::Progress Session::handle(const request::ReadManifest&, Turn turn) {
  const Replica& replica = core_.replica();
  const std::string text = reconfig::saved_history_text(replica.manifests().store());
  if (text.size() + KiB > kMaxReplyBytes) {
    return answer(reply::Refused{"the history is too long for a reply; read it with --config"});
  }
  return answer(
      reply::ManifestFile{replica.quorum().has_manifest_as_of() >= turn.now - kMaxReadyAge, text});
}

}  // namespace toruscast
