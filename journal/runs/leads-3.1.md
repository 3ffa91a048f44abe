# Faults that have no test yet
