// Switches for experiments, read once from the environment.
#pragma once
#include <cstdlib>
#define TRIAL(name, otherwise) ([] { static const long value = [] { const char* text = std::getenv("T_" #name); return text ? std::atol(text) : long(otherwise); }(); return value; }())
