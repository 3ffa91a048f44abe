# Prometheus rules for nodes that are scraped as the job "plasmid". alerts_test.yml tests them.
groups:
  - name: plasmid
    rules:
      # Spot machines go every day, a tenth at once, and that needs nobody.
      - alert: PlasmidNodeDown
        expr: up{job="plasmid"} == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: PlasmidManyNodesDown
        expr: avg(up{job="plasmid"}) < 0.75
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "only {{ $value | humanizePercentage }} of the nodes answer"

      - alert: PlasmidCatalogAway
        expr: sum(plasmid_catalog_away) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes cannot use the catalog"

      # Each node counts the objects whose owner or steward it is.
      - alert: PlasmidObjectsLost
        expr: plasmid_objects_lost > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} objects of {{ $labels.instance }} have no copy on a node that is up"

      - alert: PlasmidObjectsShortOfCopies
        expr: plasmid_objects_short_of_copies > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} objects of {{ $labels.instance }} lack copies: free objects or add a node"

      # Cache is left out: a store that is full of it is a healthy one. Datasets count as pinned,
      # and nothing that is pinned spills.
      - alert: PlasmidStoreNearlyFull
        expr: >
          (plasmid_store_used_bytes - plasmid_store_evictable_bytes) / plasmid_store_capacity_bytes > 0.9
          and plasmid_spilled_bytes >= 0.9 * plasmid_spill_limit_bytes
          or plasmid_store_pinned_bytes / plasmid_store_capacity_bytes > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can neither evict nor spill much more"

      - alert: PlasmidCallsStuck
        expr: plasmid_longest_wait_seconds{reason=~"room|holder|owner|disk"} > 30
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "calls on {{ $labels.instance }} keep waiting for: {{ $labels.reason }}"

      - alert: PlasmidCallsRefusedRoom
        expr: increase(plasmid_refusals_for_room_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has answered StoreFull"

      - alert: PlasmidBadBlocks
        expr: increase(plasmid_bad_blocks_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} was sent damaged bytes: suspect memory or the network"

      - alert: PlasmidSpillFailing
        expr: increase(plasmid_spill_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "the --spill-dir of {{ $labels.instance }} fails"

      - alert: PlasmidMixedProtocols
        expr: count(count by (protocol) (plasmid_build_info)) > 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "nodes of different protocol versions refuse each other"
