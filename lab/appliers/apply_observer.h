// What can be seen of a simulated `apply` from outside. Each audit implements it.
#pragma once

#include "toruscast/client.h"

namespace toruscast::lab {

class ApplyObserver {
 public:
  virtual ~ApplyObserver() = default;

  virtual void note_start() {}
  virtual void note_stop_request() {}
  virtual void note_kill() {}
  virtual void note_begun(const client::Delivery& delivery, bool is_on_trial) = 0;
  virtual void note_ended(const client::Delivery& delivery, int exit_code) = 0;
  // A line on its standard error.
  virtual void note_said(const std::string& line) = 0;
};

}  // namespace toruscast::lab
