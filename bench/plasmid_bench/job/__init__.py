"""The main job: its plan, its workers, and one run of it here, across hosts or on Ray."""
