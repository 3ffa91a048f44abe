# promtool test rules deploy/alerts_test.yml
# In each case, node a is in trouble and node b comes close to it.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="plasmid",instance="a"}', values: 1 0x12}
      - {series: 'up{job="plasmid",instance="b"}', values: 1x3 0x9}
      - {series: 'up{job="plasmid",instance="c"}', values: 1x13}
      - {series: 'up{job="plasmid",instance="d"}', values: 1x13}
    alert_rule_test:
      - alertname: PlasmidNodeDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, job: plasmid, instance: a}
            exp_annotations: {summary: a does not answer}
      - {alertname: PlasmidManyNodesDown, eval_time: 8m, exp_alerts: []}
      - alertname: PlasmidManyNodesDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: only 50% of the nodes answer}

  - interval: 1m
    input_series:
      - {series: 'plasmid_objects_lost{instance="a"}', values: 0 3x8}
      - {series: 'plasmid_objects_lost{instance="b"}', values: 0x6 3}
      - {series: 'plasmid_objects_short_of_copies{instance="a"}', values: 0 90 20x8}
      - {series: 'plasmid_objects_short_of_copies{instance="b"}', values: 0 90 50 20 0 0 90 20}
    alert_rule_test:
      - alertname: PlasmidObjectsLost
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: 3 objects of a have no copy on a node that is up}
      - alertname: PlasmidObjectsShortOfCopies
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "20 objects of a lack copies: free objects or add a node"}

  - interval: 1m
    input_series:
      - {series: 'plasmid_store_capacity_bytes{instance="a"}', values: 100x20}
      - {series: 'plasmid_store_used_bytes{instance="a"}', values: 95x20}
      - {series: 'plasmid_store_evictable_bytes{instance="a"}', values: 0x20}
      - {series: 'plasmid_spilled_bytes{instance="a"}', values: 0x20}
      - {series: 'plasmid_spill_limit_bytes{instance="a"}', values: 0x20}
      - {series: 'plasmid_store_capacity_bytes{instance="b"}', values: 100x20}
      - {series: 'plasmid_store_used_bytes{instance="b"}', values: 100x20}
      - {series: 'plasmid_store_evictable_bytes{instance="b"}', values: 50x20}
      - {series: 'plasmid_spilled_bytes{instance="b"}', values: 0x20}
      - {series: 'plasmid_spill_limit_bytes{instance="b"}', values: 0x20}
      - {series: 'plasmid_store_capacity_bytes{instance="can spill"}', values: 100x20}
      - {series: 'plasmid_store_used_bytes{instance="can spill"}', values: 100x20}
      - {series: 'plasmid_store_evictable_bytes{instance="can spill"}', values: 0x20}
      - {series: 'plasmid_spilled_bytes{instance="can spill"}', values: 100x20}
      - {series: 'plasmid_spill_limit_bytes{instance="can spill"}', values: 1000x20}
      - {series: 'plasmid_store_capacity_bytes{instance="datasets"}', values: 100x20}
      - {series: 'plasmid_store_used_bytes{instance="datasets"}', values: 95x20}
      - {series: 'plasmid_store_evictable_bytes{instance="datasets"}', values: 0x20}
      - {series: 'plasmid_store_pinned_bytes{instance="datasets"}', values: 95x20}
      - {series: 'plasmid_spilled_bytes{instance="datasets"}', values: 0x20}
      - {series: 'plasmid_spill_limit_bytes{instance="datasets"}', values: 1000x20}
    alert_rule_test:
      - alertname: PlasmidStoreNearlyFull
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: a can neither evict nor spill much more}
          - exp_labels: {severity: warning, instance: datasets}
            exp_annotations: {summary: datasets can neither evict nor spill much more}

  - interval: 1m
    input_series:
      - {series: 'plasmid_longest_wait_seconds{instance="a",reason="room"}', values: 0+60x5}
      - {series: 'plasmid_longest_wait_seconds{instance="b",reason="link"}', values: 0+60x5}
    alert_rule_test:
      - alertname: PlasmidCallsStuck
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, reason: room}
            exp_annotations: {summary: "calls on a keep waiting for: room"}

  - interval: 1m
    input_series:
      - {series: 'plasmid_refusals_for_room_total{instance="a"}', values: 0 0 1}
      - {series: 'plasmid_refusals_for_room_total{instance="b"}', values: 5 5 5}
      - {series: 'plasmid_bad_blocks_total{instance="a"}', values: 0 0 1}
      - {series: 'plasmid_bad_blocks_total{instance="b"}', values: 5 5 5}
      - {series: 'plasmid_spill_failures_total{instance="a"}', values: 0 0 1}
      - {series: 'plasmid_spill_failures_total{instance="b"}', values: 5 5 5}
    alert_rule_test:
      - alertname: PlasmidCallsRefusedRoom
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: a has answered StoreFull}
      - alertname: PlasmidBadBlocks
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a was sent damaged bytes: suspect memory or the network"}
      - alertname: PlasmidSpillFailing
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: the --spill-dir of a fails}

  - interval: 1m
    input_series:
      - {series: 'plasmid_build_info{instance="a",protocol="1"}', values: 1x8}
      - {series: 'plasmid_build_info{instance="b",protocol="2"}', values: 1x20}
    alert_rule_test:
      - alertname: PlasmidMixedProtocols
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: nodes of different protocol versions refuse each other}
      - {alertname: PlasmidMixedProtocols, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - {series: 'plasmid_catalog_away{instance="a"}', values: 0 1 1 1}
      - {series: 'plasmid_catalog_away{instance="b"}', values: 0 1 0 0}
    alert_rule_test:
      - alertname: PlasmidCatalogAway
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: 1 nodes cannot use the catalog}
