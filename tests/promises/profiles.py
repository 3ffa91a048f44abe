"""The kinds of run: the cluster, the traffic (methods of traffic.py) and the faults (methods of
faults.py).
"""

MIB = 1 << 20

DEFAULTS = {
    "hosts": 6,
    "workers": 2,  # On each host.
    "racks": 0,  # Host i is in rack i % racks. Without racks, the nodes have no labels.
    "mbit": 300,
    "timeout": 2.0,
    "store": 256 * MIB,
    "inflight": 4 * MIB,
    "spill": False,
    "encrypt": False,
    "pace": 1.0,  # Multiplies the pauses between calls.
    "fault_gap": 0.45,  # The mean time between the starts of two faults, in timeouts.
    "most_copies": 3,  # Of an object.
    "flips": 0,  # Bits flipped each second, in the whole cluster.
    "spared": 0,  # So many hosts, from the first, are never killed or drained.
    "one_rack": False,  # All of a storm's faults are in one rack, so two copies lose nothing.
    "join": False,  # The other nodes are given the first one's address, and not the catalog's.
    "sites": 0,  # Machines with a member of etcd and a catalog each. With 0, a catalog on SQLite.
    "retire_after": 150,  # In timeouts.
    "latecomers": 0,  # So many hosts, from the last, first start during the first storm.
    "stayers": 0.1,  # The chance that a node's workers stay after its SIGTERM.
    "reconnect": False,  # Workers outlast their nodes. Only for traffic in which they own nothing.
    "brief_visits": False,  # Workers keep no connection to other nodes, which SIGTERM would await.
}

OBJECTS = [
    "produce",
    "produce_large",
    "read",
    "read",
    "read",
    "read_async",
    "push",
    "hold",
    "keep",
    "audit",
    "tidy",
]
DATASETS = ["put_datasets", "open_datasets", "open_datasets", "open_path", "list_datasets"]
JOBS = ["run_job", "produce_in_job", "keep_in_job", "list_jobs", "watch_members"]
ONLY_JOBS = [*JOBS, "read_only", "read_only", "read_async", "hold", "audit", "tidy"]
AMONG_JOBS = [*ONLY_JOBS, "produce", "keep"]
KEYS = ["put_keys", "put_keys", "read_keys", "read_keys"]
SHUFFLES = ["write_shuffles", "write_shuffles", "read_shuffles", "free_shuffles"]
RANGES = ["produce_slab", "read_range", "read_ranges", "locate_many", "produce", "keep", "tidy"]

CRASHES = {"kill_node": 3, "freeze_node": 3, "kill_worker": 2, "freeze_worker": 3, "drain": 2}
CUTS = {"cut_host": 3, "cut_pair": 4, "cut_some": 2, "split": 1}
NOISE = {"resets": 2, "loss": 1, "damage": 1}
CATALOG = {
    "kill_catalog": 3,
    "freeze_catalog": 2,
    "cut_catalog": 4,
    "reset_catalog": 1,
    "fill_disk": 1,
}
ALL = {
    **CRASHES,
    **CUTS,
    **NOISE,
    "flap": 1,
    "cut_rack": 1,
    "kill_rack": 0.3,
    "drain_rack": 0.5,
    "reload": 0.5,
}
# No node ends unless it was drained, so nothing excuses the loss of an object or a dataset.
DRAINS = {"racing_drain": 10, "drain_rack": 1, "freeze_node": 1, "cut_pair": 1, "refuse": 1}
RETRIES = {
    "faults": {**CATALOG, **CRASHES, **CUTS, "lose_power": 3, "terminate": 3, "resets": 2},
    "workers": 1,
    "encrypt": True,
    "racks": 3,
    "fault_gap": 0.8,
    "brief_visits": True,
}
ONE_RACK = {
    "faults": {
        "lose_rack": 2,
        "kill_rack": 1,
        "terminate_rack": 1,
        "lose_power": 2,
        "freeze_node": 2,
        "cut_host": 2,
        "resets": 1,
    },
    "hosts": 7,
    "workers": 1,
    "racks": 3,
    "one_rack": True,
    "encrypt": True,
    "fault_gap": 1.0,
    "brief_visits": True,
}

PROFILES = {
    "calm": {"traffic": OBJECTS + DATASETS, "faults": {}, "racks": 3},
    "crashes": {"traffic": OBJECTS, "faults": CRASHES},
    "partitions": {
        "traffic": OBJECTS,
        "faults": {**CUTS, "cut_rack": 2, "kill_rack": 0.3},
        "racks": 3,
    },
    "flapping": {"traffic": OBJECTS, "faults": {"flap": 4, "blink": 4, "relay_of_faults": 3}},
    "resets": {"traffic": OBJECTS + DATASETS, "faults": {**NOISE, "resets": 5}, "fault_gap": 0.7},
    "choked": {"traffic": OBJECTS + DATASETS, "faults": {"choke": 1}, "fault_gap": 1.5},
    "scarce": {
        "traffic": [*OBJECTS, "hoard", "hoard"],
        "faults": {**CRASHES, "cut_host": 2, "cut_pair": 2, "resets": 1},
        "store": 24 * MIB,
        "spill": True,
        "flips": 20,
        "fault_gap": 1.0,
    },
    "churn": {
        "traffic": OBJECTS + DATASETS + ["hoard"],
        "faults": {
            "drain": 4,
            "drain_rack": 1,
            "kill_node": 1,
            "freeze_node": 2,
            "kill_worker": 1,
            "resets": 3,
            "blink": 2,
            "reload": 1,
        },
        "store": 48 * MIB,
        "spill": True,
        "racks": 3,
    },
    "datasets": {
        "traffic": DATASETS,
        "faults": {**ALL, "kill_node": 5, "drain": 4, "drain_rack": 2},
        "racks": 3,
        "pace": 0.5,
    },
    "mixed": {"traffic": OBJECTS + DATASETS, "faults": ALL, "racks": 3, "flips": 4},
    "secure": {
        "traffic": OBJECTS + DATASETS,
        "faults": {**ALL, "reload": 3, "damage": 3},
        "encrypt": True,
    },
    "busy": {"traffic": OBJECTS, "faults": {**CRASHES, **CUTS}, "mbit": 60, "inflight": MIB},
    "bulk": {
        "traffic": ["bulk", "push", "keep", "audit", "tidy"],
        "faults": {**CRASHES, **CUTS},
        "fault_gap": 0.8,
    },
    "swarm": {
        "traffic": ["broadcast", "follow", "follow", "follow", "tidy"],
        "faults": ALL,
        "hosts": 12,
        "workers": 1,
        "racks": 3,
        "mbit": 100,
        "broadcast_bytes": 4_000_000,
        "flips": 4,
    },
    "slow": {
        "traffic": ["broadcast", "follow", "tidy"],
        "broadcast_bytes": 2_000_000,
        "faults": {"blink": 6, "freeze_worker": 1, "kill_node": 1},
        "hosts": 20,
        "workers": 1,
        "mbit": 5,
        "timeout": 3.5,
        "store": 64 * MIB,
        "inflight": 64 * MIB,
    },
    "starve": {
        "traffic": ["starve"],
        "faults": {},
        "hosts": 2,
        "workers": 1,
        "mbit": 4,
        "inflight": 64 * MIB,
        "lone_bytes": 60_000,
    },
    "shares": {
        "traffic": ["backlog"],
        "faults": {"freeze_node": 1, "cut_host": 1},
        "workers": 1,
        "mbit": 100,
        "inflight": 64 * MIB,
        "fault_gap": 3.0,
        "spared": 1,
    },
    "drains": {
        "traffic": ["archive", "keep", "audit", "produce", "read", "tidy"],
        "faults": DRAINS,
        "hosts": 8,
        "spared": 2,
    },
    "dataset_drains": {"traffic": [*DATASETS, "archive_dataset"], "faults": DRAINS, "hosts": 8},
    "handovers": {
        "traffic": ["archive", "tidy"],
        "faults": {"drain_past_a_death": 1},
        "hosts": 5,
        "workers": 1,
        "spared": 1,
        "fault_gap": 0.1,
    },
    "cramped": {
        "traffic": ["cramp", "tidy"],
        "faults": {"kill_node": 2, "freeze_node": 2, "freeze_worker": 1},
        "hosts": 8,
        "workers": 1,
        "store": 48 * MIB,
        "fault_gap": 1.2,
        "spared": 2,
    },
    "detached": {
        "traffic": ["publish", "subscribe", "subscribe", "tidy"],
        "faults": {**CRASHES, **CUTS, "refuse": 2, "resets": 2},
        "hosts": 12,
        "workers": 1,
        "store": 8 * MIB,
        "fault_gap": 0.8,
    },
    "masses": {
        "traffic": ["mass", "sample_masses", "tidy"],
        "mass": 70_000,  # Objects in a call. A free goes in windows of 65,536.
        "faults": {**CRASHES, **CUTS, "resets": 2},
        "workers": 1,
        "fault_gap": 1.0,
    },
    "forks": {
        "traffic": ["produce", "produce_large", "read", "hold", "fork", "tidy"],
        "faults": {"kill_worker": 4, "kill_node": 2, "freeze_worker": 1, "drain": 1},
    },
    "ranges": {"traffic": RANGES, "faults": ALL, "racks": 3, "flips": 4},
    "paged": {
        "traffic": [*RANGES, "riddle", "produce_large", "read", "fork"],
        "faults": {**CRASHES, "cut_pair": 2, "resets": 1},
        "store": 32 * MIB,
        "spill": True,
        "fault_gap": 1.0,
    },
    "jobs": {"traffic": ONLY_JOBS, "faults": {**ALL, "lose_power": 2}, "racks": 3, "flips": 4},
    "heirs": {
        "traffic": ONLY_JOBS,
        "faults": {"kill_node": 2, "lose_power": 3, "kill_worker": 2, "remove_living": 2},
        "hosts": 8,
        "spared": 1,
        "fault_gap": 2.0,
    },
    "waves": {
        "traffic": ONLY_JOBS,
        "faults": {"lose_rack": 1, "terminate_rack": 1},
        "hosts": 9,
        "workers": 1,
        "racks": 3,
        "spared": 1,
        "fault_gap": 4.0,
        "brief_visits": True,
    },
    "defaults": {"traffic": [*ONLY_JOBS, "scatter_arguments"], **ONE_RACK},
    # No node ends undrained, so nothing excuses a loss.
    "rolling": {
        "traffic": [*AMONG_JOBS, "put_datasets", "open_datasets", "archive_dataset"],
        "faults": {"rolling_restart": 1},
        "workers": 1,
        "stayers": 0,
        "fault_gap": 1.0,
        "brief_visits": True,
    },
    "notices": {
        "traffic": AMONG_JOBS,
        "faults": {
            "terminate": 8,
            "freeze_node": 1,
            "cut_pair": 1,
            "freeze_worker": 1,
            "resets": 1,
        },
        "hosts": 8,
        "workers": 1,
        "spared": 2,
        "brief_visits": True,
    },
    "joins": {
        "traffic": AMONG_JOBS,
        "faults": {"terminate": 2, "kill_node": 1, "lose_power": 2, "remove": 3},
        "hosts": 9,
        "workers": 1,
        "join": True,
        "latecomers": 3,
        "spared": 1,
        "fault_gap": 1.5,
        "brief_visits": True,
    },
    # No node fails, so nothing excuses an error of a call that does not need the catalog.
    "catalog": {
        "traffic": [*AMONG_JOBS, "push", *DATASETS],
        "faults": {**CATALOG, "wrong_directory": 1},
        "workers": 1,
        "encrypt": True,
        "fault_gap": 0.8,
    },
    "outages": {
        "traffic": [*ONLY_JOBS, "put_datasets", "open_datasets", "list_datasets"],
        "faults": {**CATALOG, **CRASHES, **CUTS, "lose_power": 3, "terminate": 3},
        "workers": 1,
        "encrypt": True,
        "retire_after": 2,
        "fault_gap": 0.7,
        "brief_visits": True,
    },
    "keys": {"traffic": KEYS, **RETRIES},
    "shuffles": {"traffic": SHUFFLES, **RETRIES},
    "reconnects": {
        **RETRIES,
        "traffic": KEYS + SHUFFLES,
        "faults": {"kill_node": 4, "lose_power": 2, "drain": 2, "freeze_node": 1, "cut_host": 1},
        "reconnect": True,
    },
    "spilled_keys": {"traffic": KEYS + SHUFFLES, **ONE_RACK, "store": 16 * MIB, "spill": True},
    # No node fails, and the loss of one of the catalog's three machines excuses no error.
    "etcd": {
        "traffic": [*AMONG_JOBS, "push", *DATASETS],
        "faults": {"lose_site": 6, "lose_majority": 1, "cut_catalog": 1},
        "workers": 1,
        "encrypt": True,
        "sites": 3,
        "timeout": 4.0,
        "fault_gap": 0.3,
    },
    "etcd_outages": {
        "traffic": [*ONLY_JOBS, "put_datasets", "open_datasets", "list_datasets"],
        "faults": {"lose_site": 10, "lose_majority": 2, **CRASHES, **CUTS, "lose_power": 3},
        "workers": 1,
        "encrypt": True,
        "sites": 3,
        "timeout": 4.0,
        "retire_after": 2,
        "brief_visits": True,
    },
}

# Faults come in storms, with a calm after each in which repairs must finish. Both are in timeouts.
STORM, CALM = 10, 5
FULL_TIMEOUT = 6
PRODUCERS, PARTITIONS = 5, 3  # Of a shuffle.
GRACE = 4  # From SIGTERM to a node's deadline.


def settings(profile: str, seconds: float, seed: int) -> dict:
    return {**DEFAULTS, **PROFILES[profile], "profile": profile, "seconds": seconds, "seed": seed}


def address(host: int) -> str:
    return f"10.99.0.{host + 1}"


def node_name(host: int) -> str:
    return f"{address(host)}:7000"


def host_of(name: str) -> int:
    return int(name.split(":")[0].split(".")[3]) - 1
