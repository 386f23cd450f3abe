#include "standby/rollout_record.h"

#include <algorithm>

#include "wire/reserved_keys.h"

namespace toruscast::standby {

rollout::Record carry_over(rollout::Record record, std::string_view key,
                           const std::function<CopiedKey(std::string_view key)>& find) {
  const CopiedKey value = find(key);
  if (record.trial.is_open()) {
    const bool is_kept = value.was_kept && value.old_seq > record.trial.base;
    record.close(is_kept ? value.old_seq : Seq(), "");
  }
  const rollout::Replacement replacement = record.last_replacement();
  rollout::Record carried;
  for (rollout::Revision& revision : record.revisions) {
    const CopiedKey saved = find(copy_key(key, revision.copy.number));
    revision.copy.seq = revision.copy && saved.old_seq == revision.copy.seq ? saved.new_seq : Seq();
    if (replacement == rollout::Replacement{revision.seq, value.old_seq})
      carried.earlier_replacement.value = {revision.copy.seq, value.new_seq};
    revision.seq = revision.seq == value.old_seq ? value.new_seq : revision.copy.seq;
    if (revision.seq > Seq()) carried.note_copy(std::move(revision));
  }
  return carried;
}

}  // namespace toruscast::standby
