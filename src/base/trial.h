// Switches for the trials of journal/cost-of-a-delivery.md.
#pragma once

#include <cstdlib>

#define TRIAL(name, usual)                                                       \
  [] {                                                                           \
    static const char* const text = std::getenv(name);                           \
    static const long value = text ? std::atol(text) : static_cast<long>(usual); \
    return value;                                                                \
  }()
