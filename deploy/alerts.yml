# Prometheus rules for a scrape job named `deltastore`. docs/operator/monitoring.md has the job.
groups:
  - name: deltastore
    rules:
      - alert: DeltastoreSavesRefused
        expr: increase(deltastore_refused_saves_total[5m]) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses saves. Run `deltastore cluster status`."
      # A node that reaches no other site may be the fault itself, so its view of a site is no evidence.
      - alert: DeltastoreSiteUnreachable
        expr: >-
          max by (job, peer_site) (
            deltastore_site_reachable and on (job, instance) deltastore_site_reachable == 1
          ) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.peer_site }} answers no other site. If it stays away, run `deltastore site mark-lost`."
      - alert: DeltastoreNodeIsolated
        expr: max by (job, instance) (deltastore_site_reachable) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no other site. Check its network and certificates, and run `deltastore cluster status` at another site."
      - alert: DeltastoreLinkDown
        expr: >-
          deltastore_site_reachable == 0
          and on (job, instance) deltastore_site_reachable == 1
          and on (job, peer_site) deltastore_site_reachable == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach site {{ $labels.peer_site }}, which other nodes reach. Check the network between them."
      - alert: DeltastoreNodeDown
        expr: up{job="deltastore"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: DeltastoreNodeNotReady
        expr: deltastore_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is catching up. `deltastore cluster status` says what it waits for."
      - alert: DeltastoreDiskFailed
        expr: deltastore_volume_failed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Disk {{ $labels.directory }} of {{ $labels.instance }} has failed. `deltastore cluster status` says why. Replace it and reload the node."
      - alert: DeltastoreContentDiskFull
        expr: deltastore_volume_full == 1 unless on (job, instance) deltastore_disk_full == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.directory }} of {{ $labels.instance }} is full, and its other disks take new content. Add a disk or a node."
      - alert: DeltastoreDiskFull
        expr: deltastore_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full. Grow it or add a node."
      - alert: DeltastoreDiskSpaceLow
        expr: >-
          5 * deltastore_volume_free_bytes{directory="data_directory"}
          < ignoring (directory) deltastore_data_volume_size_bytes
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Under 20% of the disk with the data_directory of {{ $labels.instance }} is free. The node refuses saves once it is full."
      - alert: DeltastoreContentDiskSpaceLow
        expr: >-
          4 * deltastore_free_bytes < deltastore_content_bytes
          and on (job, instance) deltastore_volume_free_bytes{directory!="data_directory"}
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Under 20% of the content disks of {{ $labels.instance }} is free. Add a disk or a node."
      - alert: DeltastoreContentLost
        expr: deltastore_lost_contents > 0
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: "No site has some contents of {{ $labels.instance }}. `deltastore cluster status` names their paths. Save them again from a backup."
      - alert: DeltastoreDamage
        expr: deltastore_damaged_contents > 0 or increase(deltastore_damage_detections_total[1h]) > 0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged content. Check its disks."
      - alert: DeltastoreScrubStale
        expr: time() - (deltastore_last_scrub_timestamp_seconds > 0) > 7 * 86400
        for: 10m
        labels: {severity: warning}
        annotations: &scrub_stale
          summary: "{{ $labels.instance }} has completed no scrub for over a week. Raise scrub_bytes_per_s."
      # A node that has never completed a scrub reports 0.
      - alert: DeltastoreScrubStale
        expr: deltastore_last_scrub_timestamp_seconds == 0
        for: 7d
        labels: {severity: warning, scrub: first}
        annotations: *scrub_stale
      - alert: DeltastoreNumberingStalled
        expr: deltastore_numbering_stall_seconds > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Changes get no numbers at {{ $labels.instance }}. Numbers, tags and locks need a majority of sites."
      - alert: DeltastoreReplicationLag
        expr: deltastore_replication_lag_seconds > 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lacked a content for over an hour."
      - alert: DeltastoreParityLag
        expr: deltastore_parity_lag_seconds > 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The parity at {{ $labels.instance }} is over a day behind, so a rebuild may need the WAN. Check its free space, and that every node of its site is up."
      - alert: DeltastoreCertificateExpiring
        expr: deltastore_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 30 days. Run `deltastore cluster renew`, or renew the one in [https]."
