// Switches in the environment, for comparing designs in one build.
#pragma once
#include <cstdlib>
#define TRIAL(name, usual)                                      \
  [] {                                                          \
    static const char* const text = std::getenv("T_" name);     \
    static const int value = text ? std::atoi(text) : (usual);  \
    return value;                                               \
  }()
