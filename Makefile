# Every target installs what it needs into .venv and .tools, given only Rust and Python 3.10 or later.

PYTHON ?= python3
BIN := $(CURDIR)/.venv/bin
RELEASE := $(or $(CARGO_TARGET_DIR),target)/release
export PATH := $(BIN):$(CURDIR)/.tools/bin:$(PATH)

# A test is a cluster of several processes, and a starved one loses members.
TEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 3) / 4 )))
OWN_CORES_JOBS ?= $(shell echo $$(( $$(nproc) < 8 ? 1 : $$(nproc) / 8 )))
SCENARIO_JOBS ?= $(shell echo $$(( $(TEST_JOBS) < 5 ? $(TEST_JOBS) : 5 )))

.PHONY: build demo wheel test lint format test-rust test-python test-scenarios attacks tools network-tools clean
.NOTPARALLEL:

build: .venv/run.installed
	cargo build --release --package instep-cli --package instep-python
	install -C $(RELEASE)/instep $(BIN)/instep
	install -C $(RELEASE)/libinstep_native.so python/instep/_native.abi3.so

# Two workers a core, on four hosts at least, so that three copies survive the loss of one.
demo: build tools
	@cores=$$(nproc); $(BIN)/instep drill workloads/demo.toml --out out/demo --kill-for-power-loss \
		--set fleet.hosts=$$(( cores < 8 ? 4 : cores > 32 ? 16 : cores / 2 )) \
		--set fleet.workers_per_host=$$(( cores < 8 ? (cores + 1) / 2 : 4 ))

wheel: .venv/created
	$(BIN)/pip wheel --no-deps --wheel-dir dist .

test: lint test-rust test-python test-scenarios

lint: .venv/run.installed .venv/lint.installed .venv/test.installed
	cargo fmt --version >/dev/null 2>&1 && cargo clippy --version >/dev/null 2>&1 || rustup component add rustfmt clippy
	cargo fmt --all --check
	cargo clippy --workspace --all-targets -- -D warnings
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy

format: .venv/lint.installed
	cargo fmt --all
	$(BIN)/ruff check --fix-only
	$(BIN)/ruff format

test-rust: tools
	cargo test --workspace --exclude instep-python

test-python: build tools network-tools s3-server .venv/test.installed
	$(BIN)/pytest -n $(TEST_JOBS) --dist worksteal -m 'not alone and not own_cores and not scenario'
	$(BIN)/pytest -n $(OWN_CORES_JOBS) --dist worksteal -m own_cores --share-out-cores
	$(BIN)/pytest -m 'alone and not scenario'

# The scenarios whose bugs are open. Pytest exits with 5 if there is none to select.
test-scenarios: build tools network-tools s3-server .venv/test.installed
	$(BIN)/pytest -rsx tests/test_open_scenarios.py -n $(SCENARIO_JOBS) --dist worksteal -m 'not alone' || [ $$? = 5 ]
	$(BIN)/pytest -rsx tests/test_open_scenarios.py -m alone || [ $$? = 5 ]

# Every scenario, in about 20 minutes. For example ARGS='304 305', or ARGS=--control.
attacks: build tools network-tools s3-server .venv/test.installed
	$(BIN)/python tests/attacks/run.py --jobs $(SCENARIO_JOBS) $(ARGS)

.PHONY: promises
# The check of the promises, in about ten minutes, as root. For example ARGS='--seed 5', or ARGS=--self-test.
promises: build tools network-tools s3-server
	$(BIN)/python verification/promises/check.py $(ARGS)

.PHONY: bench
# For example ARGS=--quick. benchmarks/peers/README.md has the rest.
bench: build tools
	benchmarks/peers/install.sh
	PYTHONPATH=benchmarks $(BIN)/python -m peers $(ARGS)

.PHONY: golden
# Brings the golden bytes up to date after a deliberate change to a saved type or a message.
golden:
	INSTEP_UPDATE_GOLDEN=1 cargo test --workspace --exclude instep-python --test golden

.PHONY: planted
# Do the simulator and the checker catch real bugs? For example ARGS='--only reshape'.
planted: tools
	PYTHONPATH=scripts $(PYTHON) -m planted $(ARGS)

tools:
	scripts/install-tools.sh

network-tools:
	scripts/install-network-tools.sh

.PHONY: s3-server
# Not optimized, so that it shares what `test-rust` has built.
s3-server:
	cargo build --workspace --exclude instep-python --example s3_server
	install -D -C $(RELEASE)/../debug/examples/s3_server .tools/bin/s3_server

clean:
	rm -rf target dist .venv .tools python/instep/_native.abi3.so

# The package is used from the source tree, so a change to its Python needs no build.
.venv/created:
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet 'pip>=25.1'
	echo $(CURDIR)/python > "$$($(BIN)/python -c 'import site; print(site.getsitepackages()[0])')/instep.pth"
	touch $@

.venv/%.installed: pyproject.toml .venv/created
	$(BIN)/pip install --quiet --group $*
	touch $@
