#pragma once
#include <cstdlib>
#define KNOB(name, otherwise) ([] { static const double v = getenv(name) ? atof(getenv(name)) : (otherwise); return v; }())
