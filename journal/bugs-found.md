# Bugs found in the system

Each entry gives the symptom, the cause, what found it and the fix.
