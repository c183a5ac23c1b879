# From the root of the repository, at a tag: goreleaser release --config deploy/goreleaser.yaml
version: 2
project_name: coppice

builds:
  - main: ./cmd/coppice
    env: [CGO_ENABLED=0]
    goos: [linux, darwin]
    goarch: [amd64, arm64]
    flags: [-trimpath]
    ldflags: ["-s -w -X coppice.dev/coppice/internal/node.version={{ .Tag }}"]
    mod_timestamp: "{{ .CommitTimestamp }}"

archives:
  - formats: [tar.gz]
    files: [LICENSE, README.md, docs/*, deploy/coppice.service, deploy/coppice.yaml, deploy/nginx.conf, deploy/haproxy.cfg, deploy/monitoring/*]

checksum:
  name_template: checksums.txt
