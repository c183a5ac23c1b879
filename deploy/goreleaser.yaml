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
    # The manual links to the journal and the code, so those come too. test/docs checks that every link leads somewhere.
    files: [CHANGELOG.md, CONTRIBUTING.md, LICENSE, Makefile, README.md, cmd, deploy, docs, go.mod, go.sum, internal, journal, scripts, test]

checksum:
  name_template: checksums.txt
