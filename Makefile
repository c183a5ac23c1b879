# `make test` is the one command that decides whether a change is good. `make help` lists the rest.

LINTER_VERSION := v2.15.0
LINTER         := bin/tools/golangci-lint-$(LINTER_VERSION)/golangci-lint
ISOMORPHIC_GIT_VERSION := 1.47.2
PYTHON         := $(firstword $(wildcard /usr/bin/python3) python3)
FUZZTIME       ?= 20s
CORES          := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
PACKAGES_AT_ONCE ?= $(shell echo $$((($(CORES) + 7) / 8)))
SEED           ?= 1
ONLY           ?= twenty-four nine six-machines five-replicas bucket three usual-limits trust-disks disasters-six disasters-grace disasters \
                  both-formats-disasters wear rot stories fleet outages lying-bucket one-zone misleading cramped cached both-formats

.PHONY: build test test-stages test-summary test-scenarios test-clusters test-units test-model test-simulation lint format long faults simulate simulate-bugs promises differential fuzz programs help

build: ## Build bin/coppice.
	go build -o bin/coppice ./cmd/coppice

OVERLAY := bin/tools/mended-go/overlay.json
RACE    := -race -overlay=$(OVERLAY)
# End-to-end tests run a binary that Go's test cache does not know about, hence -count=1.
RACE_TEST := GORACE=atexit_sleep_ms=0 go test $(RACE) -count=1 -timeout=60m
# Most packages run a test for each core that they see, so each is shown only its share. Clusters lease their cores besides.
SHARED_TEST := GOMAXPROCS=$(shell echo $$(($(CORES) / $(PACKAGES_AT_ONCE)))) $(RACE_TEST) -p $(PACKAGES_AT_ONCE)
# The SERIAL ones are long but use one core, so they run beside the others, in two halves. The LONGEST start first.
SERIAL  := $(addprefix internal/,maintain server/gateway service/fetch service/push service/mergequeue)
LONGEST := $(addprefix test/,operations faults attacks differential)

# A cluster's test that fails keeps its logs and stacks here.
export COPPICE_FAILURES := $(abspath bin/failures)

test: lint programs ## Lint, then run every test with the race detector.
	scripts/mend-go $(dir $(OVERLAY))
	go list $(RACE) -export -test ./... >/dev/null # These two compile on every core, so no test runs beside them.
	go run $(RACE) ./test/devcluster/prebuild
	rm -rf bin/failures
	bash -o pipefail -c '$(MAKE) test-stages 2>&1 | tee bin/test.log' || { $(MAKE) -s test-summary; exit 1; }

# Output is often kept only by its end, so that says what failed, and why.
test-summary:
	echo; echo 'In short:'; grep -E '^ *--- FAIL|^FAIL.|^panic: |^fatal error: |^SIG[A-Z]+: |^ThreadSanitizer: ' bin/test.log | head -40
	cat bin/failures/*/summary 2>/dev/null | tail -40
	df -h "$${TMPDIR:-/tmp}"

test-stages:
	$(MAKE) -j5 test-serial-run test-serial-skip test-units test-model test-simulation
	$(MAKE) -j2 test-scenarios test-clusters
	go test -count=1 -p 1 -run=TheCostOfAPush ./test/scenarios ./test/load # Alone, since a starved command outlasts caches, and makes more calls.

test-scenarios: # As many scripts as there are cores crowd one cluster.
	$(RACE_TEST) -skip=TheCostOfAPush ./test/scenarios

test-clusters:
	$(SHARED_TEST) -skip=TheCostOfAPush $$(go list $(LONGEST:%=./%) ./test/... | grep -v -e /test/model -e /test/scenarios -e '/test/simulation$$')

test-serial-%:
	$(RACE_TEST) -$*='[a-m]$$' $(SERIAL:%=./%)

test-units:
	$(SHARED_TEST) $$(go list ./... | grep -v -e /coppice/test/ $(SERIAL:%=-e '/%$$'))

test-model:
	go test -count=1 ./test/model # Its searches share no memory, and the race detector would only slow them.
	go test -count=1 -run=MegabytesOfCatalog ./internal/cluster/catalog # With the race detector, its calls would time out.

test-simulation:
	go test -count=1 -timeout=60m ./test/simulation # It passes with -race too, but that makes it ten times as slow.

lint: $(LINTER) ## Check formatting, vet, the linters and import layering.
	$(LINTER) fmt --diff
	go vet ./...
	$(LINTER) run
	go test -count=1 ./test/layers

format: $(LINTER) ## Format the code.
	$(LINTER) fmt

# COPPICE_LONG runs the tests at full size, and with many more seeds: see journal/gate-watermark.md and journal/tree-merge.md.
# How much more that finds was not measured. It is off to keep `make test` short. Run it before a release.
long: ## Run the scenarios that need minutes and gigabytes.
	COPPICE_LONG=1 go test -count=1 -timeout=60m -v -run=Long ./test/...
	COPPICE_LONG=1 go test -count=1 -run=RandomHistories ./internal/maintain
	COPPICE_LONG=1 go test -count=1 -timeout=60m -v ./internal/service/mergequeue

faults: $(ONLY:%=faults-%) ## Play every fault from SEED, in every configuration or those in ONLY; side by side with -j. See docs/faults.md.

faults-%:
	COPPICE_FAULT_SEED=$(SEED) go test -count=1 -timeout=3h -v -run='EveryFault/^$*$$' ./test/faults

# A game takes one core, and up to 3 GiB.
GAMES_AT_ONCE ?= $(shell echo $$((4 * $(PACKAGES_AT_ONCE))))

simulate: ## Play every fault at every length, and in pairs, on a simulated clock from SEED; or the games in ONLY. See test/simulation.
	COPPICE_SIMULATION_SEED=$(SEED) go test -count=1 -timeout=6h -parallel=$(GAMES_AT_ONCE) -v \
		-run='Matrix$(if $(filter file,$(origin ONLY)),,/$(ONLY))' ./test/simulation

simulate-bugs: ## Put some bugs back on purpose, and check that the simulation finds each.
	COPPICE_SIMULATION_SEED=$(SEED) go test -count=1 -timeout=1h -parallel=$(GAMES_AT_ONCE) -v -run=PutBack ./test/simulation

promises: build ## Check the promises from outside, on three nodes and on six, from SEED. See test/promises.
	$(PYTHON) test/promises/check --selftest
	$(PYTHON) test/promises/check --binary bin/coppice --seed $(SEED)
	$(PYTHON) test/promises/check --binary bin/coppice --seed $$(($(SEED) + 1)) --nodes 6 --machines --tiny

differential: ## Play long random games from SEED against Coppice and stock Git. See docs/faults.md.
	COPPICE_DIFFERENTIAL_SEED=$(SEED) go test -count=1 -timeout=3h -v -run='Games/$(if $(filter file,$(origin ONLY)),,$(ONLY))' ./test/differential

fuzz: ## Run every fuzz test for FUZZTIME each.
	scripts/fuzz $(FUZZTIME)

help: ## List these targets.
	@sed -n 's/^\([a-z-]*\):.*## /\1\t/p' $(MAKEFILE_LIST) | expand -t 20

# Tools are installed by version, outside go.mod, so that they add nothing to the product's dependencies.
$(LINTER):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINTER_VERSION)

# Spin checks the model in test/model, Chromium shows the console in test/console, and the rest are for test/clients and test/proxies.
programs:
	scripts/need spin spin
	scripts/need curl curl
	scripts/need jq jq
	[ "$$(uname)" != Linux ] || scripts/need iproute2 ss
	scripts/need git-lfs git-lfs
	scripts/need nginx-light nginx /usr/sbin/nginx
	scripts/need haproxy haproxy /usr/sbin/haproxy
	scripts/need openssh-client ssh-keygen
	echo '#include <git2.h>' | cc -E - >/dev/null 2>&1 || scripts/need libgit2-dev
	scripts/need jgit-cli jgit
	scripts/need python3-dulwich dulwich
	for module in pip setuptools wheel; do $(PYTHON) -c "import $$module" 2>/dev/null || scripts/need python3-$$module; done
	scripts/need npm npm
	[ -d bin/tools/node_modules/isomorphic-git ] || npm install --silent --no-save --prefix bin/tools isomorphic-git@$(ISOMORPHIC_GIT_VERSION)
	scripts/need chromium chromium google-chrome
	scripts/need-recent
