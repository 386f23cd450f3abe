// Switches for experiments, read from the environment.
#pragma once
#include <cstdlib>
#define TRIAL(name) ([] { static const bool on = std::getenv(name) != nullptr; return on; }())
