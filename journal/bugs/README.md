# Bugs fixed since version 1.0

Each entry says how a bug showed, what caused it, how it was fixed, which test shows it and what the fix cost.
