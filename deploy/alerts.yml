# Prometheus alert rules. docs/monitoring.md has the scrape jobs.
groups:
  - name: orbitmesh
    rules:
      - alert: OrbitmeshAdminDown
        expr: up{job="orbitmesh-admin"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The launcher at {{ $labels.instance }} does not answer."
      - alert: OrbitmeshDown
        expr: max without (node) (orbitmesh:station_ready) == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No station can serve. `orbitmesh status` gives the cause."
      - alert: OrbitmeshStoreUnavailable
        expr: orbitmesh:store_up == 0 or max without (node) (orbitmesh:station_store_reachable) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The store confirms no writes, so no token is sent."
      - alert: OrbitmeshTokenConflict
        expr: increase(orbitmesh:station_token_conflicts_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} generated a token that differs from the saved one."
      - alert: OrbitmeshStationUnavailable
        expr: orbitmesh:station_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} cannot serve."
      - alert: OrbitmeshHostUnreachable
        expr: orbitmesh:host_reachable == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Host {{ $labels.host }} does not answer."
      - alert: OrbitmeshNodesDown
        expr: orbitmesh:nodes{state!~"running|dead"} > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} {{ $labels.role }} nodes are {{ $labels.state }}."
      - alert: OrbitmeshNoLeader
        expr: orbitmesh:leaders == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "No controller holds the lease, so plans cannot change."
      - alert: OrbitmeshLinksDown
        expr: orbitmesh:links_up / orbitmesh:links_scheduled < 0.9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Over 10% of the links are down, and the latency promise covers 5%."
      - alert: OrbitmeshMigrationStalled
        expr: >-
          orbitmesh:migrations > 0 and increase(orbitmesh:migrated_bytes_total[5m]) == 0 and
          changes(orbitmesh:epoch[5m]) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A migration makes no progress."
      - alert: OrbitmeshBlocksMissing
        expr: orbitmesh:satellite_missing_blocks > 0 and changes(orbitmesh:satellite_missing_blocks[5m]) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} gets none of its missing blocks."
      - alert: OrbitmeshHostOverloaded
        expr: orbitmesh:lateness_p99_seconds > 0.012
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Events run late. Add hosts, or raise emulation.time_scale."
      - alert: OrbitmeshSlowTokens
        expr: >-
          histogram_quantile(0.99, sum without (instance)
          (rate(vllm:inter_token_latency_seconds_bucket[5m]))) > 0.8
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "p99 inter-token latency exceeds the service.on_time_budget_s of lumara."
      - alert: OrbitmeshRefusals
        expr: >-
          sum without (instance, code) (rate(orbitmesh:errors_total{code="overloaded"}[5m])) > 0.05
          * sum without (instance, finished_reason) (rate(vllm:request_success_total[5m]))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Refusals for lack of capacity exceed 5% of the finished requests."
