// Switches in the environment, for comparing designs. They are not meant to stay.
#pragma once

#include <cstdlib>

#define KNOB(name, usual)                          \
  [] {                                             \
    static const long value = [] {                 \
      const char* text = std::getenv("X_" name);   \
      return text ? std::atol(text) : long(usual); \
    }();                                           \
    return value;                                  \
  }()
