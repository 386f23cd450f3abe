#pragma once

#include "wire/entry.h"

namespace toruscast {

// Gives a controller's entries their SettleNote, which the protocol carries but does not read.
class SettleNoteWriter {
 public:
  virtual ~SettleNoteWriter() = default;

  // The controller leads, and goes on from the entry with this header. That is null if no earlier
  // message can be retried. It is called before the first note_for().
  virtual void resume(const Header* last) = 0;
  virtual SettleNote note_for(const Header& next) = 0;
  // Whether that entry should be sealed for its note alone, even if it has no message.
  virtual bool needs_entry(const Header& next) const = 0;
};

}  // namespace toruscast
