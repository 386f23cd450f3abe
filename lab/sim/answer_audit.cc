#include "lab/sim/answer_audit.h"

namespace toruscast::lab {
namespace {

std::string lack_of_quorum(const Replica& controller, publish::Pending pending, SimLedger& ledger) {
  return ledger.quorum_audit().check_acknowledged(controller.settings(),
                                                  *controller.node().own_source(), pending.seq,
                                                  pending.is_state, ledger.rogues());
}

}  // namespace

void note_acknowledged(const Replica& controller, MessageId id, publish::Pending pending,
                       SimLedger& ledger) {
  const Source source = *controller.node().own_source();
  ledger.acknowledged(source, id, pending.seq, pending.is_state);
  std::string broken = pending.must_settle ? lack_of_quorum(controller, pending, ledger) : "";
  if (const auto& value = ledger.message(id).value; value && broken.empty()) {
    broken =
        ledger.value_audit().check_acknowledged(controller.settings(), {source, value->ref},
                                                pending.seq, pending.must_settle, ledger.rogues());
  }
  if (!broken.empty()) ledger.violate("{}", broken);
}

bool may_stay_unknown(const Replica& controller, publish::Pending pending, SimLedger& ledger,
                      Time now) {
  const Source source = *controller.node().own_source();
  if (pending.seq > controller.quorum().unforced_settled_seq(source)) return false;
  // A value is rightly unknown once its topic has been dropped or taken over.
  if (!controller.standby()->may_acknowledge(pending.ticket, pending.seq, now)) return true;
  return controller.node().is_forked_controller() || controller.log().floor(source) > Index(1) ||
         !lack_of_quorum(controller, pending, ledger).empty();
}

}  // namespace toruscast::lab
