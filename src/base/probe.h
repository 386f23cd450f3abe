// Switches for experiments that bound what a design could gain. Several of them are unsafe.
#pragma once

#include <cstdlib>

#define PROBE(name)                                    \
  ([] {                                                \
    static const char* text = std::getenv("X_" #name); \
    static const int on = text ? std::atoi(text) : 0;  \
    return on;                                         \
  }())
