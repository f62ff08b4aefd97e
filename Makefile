# Every target installs what it needs into .venv and .tools, given only Rust and Python 3.10 or later.

PYTHON ?= python3
BIN := $(CURDIR)/.venv/bin
TARGET := $(or $(CARGO_TARGET_DIR),target)
export PATH := $(BIN):$(CURDIR)/.tools/bin:$(PATH)

# Builds of the releases, for the tests of upgrades. They never change, so all checkouts share them.
RELEASES := $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/instep
export INSTEP_RELEASED := $(RELEASES)/759261fb
export INSTEP_LAST_RELEASE := $(RELEASES)/2a8d7e20
export INSTEP_RELEASE_0_3 := $(RELEASES)/9aeb2be8

# The tests start thousands of interpreters, and each would compile the package and its test again.
unexport PYTHONDONTWRITEBYTECODE

CORES := $(shell nproc)
SCENARIO_JOBS ?= $(shell echo $$(( ($(CORES) + 2) / 3 )))

# uv links the tests' packages from a cache that all checkouts share, so a new one needs seconds and no room for them.
export UV_HTTP_TIMEOUT ?= 180
INSTALL := $(BIN)/uv pip install --quiet --compile-bytecode --python $(BIN)/python
POOL := cd tests && $(BIN)/python -m pool
REAL_TIME_CRATES := --workspace --exclude instep-python --exclude instep-sim --exclude instep-model
SIMULATED_CRATES := --profile sim --package instep-sim --package instep-model

.PHONY: build demo wheel lint format attacks tools network-tools clean
.PHONY: test check test-tools lint-tools lint-rust lint-python build-rust-tests build-sim-tests
.PHONY: test-rust test-rust-units test-sim test-sim-units test-sim-sample test-python test-scenarios test-judge test-oldest test-pythons test-minio test-deploy

build: .venv/run.installed
	cargo build --release --package instep-cli --package instep-python
	install -C $(TARGET)/release/instep $(BIN)/instep
	install -C $(TARGET)/release/libinstep_native.so python/instep/_native.abi3.so
	install -C -m 644 python/instep_rank.pth .venv/lib/*/site-packages

# Two workers a core, on four hosts at least, so that three copies survive the loss of one.
demo: build tools
	@cores=$(CORES); $(BIN)/instep drill workloads/demo.toml --out out/demo --kill-for-power-loss \
		--set fleet.hosts=$$(( cores < 8 ? 4 : cores > 32 ? 16 : cores / 2 )) \
		--set fleet.workers_per_host=$$(( cores < 8 ? (cores + 1) / 2 : 4 ))

# For any Linux with glibc 2.28 or later, which PyTorch needs too.
wheel: .venv/created
	rm -f dist/instep-*.whl
	$(BIN)/pip wheel --no-deps --config-settings glibc=2.28 --wheel-dir dist .

# tests/pool/suites.py has the suites, and `all` stands for every one. For example TEST_SUITES=all, or ARGS=--record.
TEST_SUITES ?= lint rust sim python
test: .venv/pool.installed
	$(POOL) $(TEST_SUITES) $(ARGS)

test-python: .venv/pool.installed; $(POOL) python $(ARGS)
test-scenarios: .venv/pool.installed; $(POOL) scenarios $(ARGS)
test-judge: .venv/pool.installed; $(POOL) judge $(ARGS)
test-oldest: .venv/pool.installed; $(POOL) oldest $(ARGS)
test-pythons: .venv/pool.installed; $(POOL) pythons $(ARGS)
test-minio: .venv/pool.installed; $(POOL) minio $(ARGS)
test-deploy: .venv/pool.installed; $(POOL) deploy $(ARGS)

# The quick tests, before a merge. For example ARGS='--base main --also tests/test_diloco.py 1302'.
check: .venv/pool.installed
	$(POOL) check $(ARGS)

lint: lint-rust lint-python

# In a folder of its own, so that it need not wait for the build of the tests.
lint-rust:
	cargo fmt --version >/dev/null 2>&1 && cargo clippy --version >/dev/null 2>&1 || rustup component add rustfmt clippy
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --target-dir $(TARGET)/clippy -- -D warnings

lint-tools: .venv/run.installed .venv/lint.installed .venv/test.installed

lint-python: lint-tools
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy

format: .venv/lint.installed
	cargo fmt --all
	$(BIN)/ruff check --fix-only
	$(BIN)/ruff format

test-tools: build tools network-tools s3-server .venv/test.installed .venv/trainers.installed releases

.PHONY: releases
# They borrow PyTorch and the trainers from this checkout.
releases: $(addsuffix /python/instep/_native.abi3.so,$(INSTEP_RELEASED) $(INSTEP_LAST_RELEASE) $(RELEASES)/594fb2cb $(RELEASES)/9aeb2be8) .venv/test.installed .venv/trainers.installed
	for packages in $(RELEASES)/*/.venv/lib/*/site-packages; do echo $(CURDIR)/.venv/lib/*/site-packages > $$packages/tests.pth; done

$(RELEASES)/%/python/instep/_native.abi3.so:
	mkdir -p $(RELEASES)/$*
	git archive $* | tar -x -C $(RELEASES)/$*
	env -u CARGO_TARGET_DIR $(MAKE) -C $(RELEASES)/$* build
	rm -rf $(RELEASES)/$*/target

build-rust-tests:
	cargo test $(REAL_TIME_CRATES) --no-run

build-sim-tests:
	cargo test $(SIMULATED_CRATES) --no-run

test-rust: tools
	cargo test $(REAL_TIME_CRATES) --no-fail-fast

test-rust-units: tools
	cargo test $(REAL_TIME_CRATES) --no-fail-fast --lib --bins -- --test-threads 4

# These read no clock, so they can make do with the processor time that the compilers leave.
# Their programs run side by side, since cargo runs one at a time, and each ends with a few long tests.
TEST_SIM := nice -n 19 cargo test $(SIMULATED_CRATES) --no-fail-fast
SIM_PROGRAMS := $(basename $(notdir $(wildcard crates/sim/tests/* crates/model/tests/*)))
test-sim: build-sim-tests
	$(MAKE) --jobs --keep-going --output-sync=target test-sim-units $(SIM_PROGRAMS:%=test-sim-program-%)

test-sim-units:
	$(TEST_SIM) --lib --bins
	$(TEST_SIM) --doc

test-sim-program-%:
	$(TEST_SIM) --test $*

test-sim-sample: build-sim-tests
	nice -n 19 cargo test $(SIMULATED_CRATES) --no-fail-fast --lib --test scripts
	nice -n 19 $(TARGET)/sim/instep-sim --seeds 500

.PHONY: deploy-tools test-wheel
# For deploy/ on a real Slurm, Prometheus and Kubernetes API server, and under each format's validator. As root, on Debian 12.
deploy-tools: build tools network-tools .venv/test.installed .tools/validators/installed .tools/kubernetes/bin/kubectl
	scripts/install-deploy-tools.sh

.tools/kubernetes/bin/kubectl: | .venv/created
	flock .venv micromamba create --quiet --yes --prefix $(CURDIR)/.tools/kubernetes --channel conda-forge kubernetes-server=1.34 kubernetes-client=1.34

# Installs the wheel, and this commit from a git URL, and runs the main job on each. Both are full builds.
test-wheel: wheel build tools .venv/test.installed .tools/validators/installed
	$(BIN)/pytest -n 0 $(PYTEST_ARGS) tests/deploy/test_install.py

# They have an environment of their own, since SkyPilot pins many libraries.
.tools/validators/installed: pyproject.toml .venv/bin/uv
	$(PYTHON) -m venv --without-pip .tools/validators
	$(BIN)/uv pip install --quiet --python .tools/validators --group validators
	touch $@

# Every scenario, in about 20 minutes. For example ARGS='304 305', or ARGS=--control.
attacks: test-tools
	$(BIN)/python tests/attacks/run.py --jobs $(SCENARIO_JOBS) $(ARGS)

.PHONY: minio-tools oldest-trainers
# For a job on another maker's S3 server, which `micromamba` installs.
minio-tools: build .venv/test.installed .venv/minio.installed .tools/minio/bin/minio

.tools/minio/bin/minio: | .venv/created
	flock .venv micromamba create --quiet --yes --prefix $(CURDIR)/.tools/minio --channel conda-forge minio-server

.PHONY: pythons
# conda's oldest and newest Python that the package supports, which `micromamba` installs. Both use it from the source tree.
pythons: build .venv/test.installed .tools/pythons/oldest/installed .tools/pythons/newest/installed
	for packages in .tools/pythons/*/lib/python3.??/site-packages; do \
		echo $(CURDIR)/python > $$packages/instep.pth && install -C -m 644 python/instep_rank.pth $$packages; \
	done

.tools/pythons/oldest/installed: | .venv/created
	flock .venv micromamba create --quiet --yes --prefix $(CURDIR)/$(@D) --channel conda-forge python=3.10 pytorch-cpu=2.6 numpy=1.26 ml_dtypes=0.4
	touch $@

.tools/pythons/newest/installed: .venv/bin/uv
	flock .venv micromamba create --quiet --yes --prefix $(CURDIR)/$(@D) --channel conda-forge python=3.14
	$(BIN)/uv pip install --quiet --compile-bytecode --python $(@D)/bin/python --group run torch
	touch $@

oldest-trainers: .venv/oldest-trainers/installed

.venv/oldest-trainers/installed: pyproject.toml .venv/bin/uv
	rm -rf $(@D)
	$(INSTALL) --target $(@D) --group oldest-transformers
	$(INSTALL) --target $(@D) --group oldest-trainers --no-deps
	touch $@

.PHONY: promises
# The check of the promises, in about ten minutes, as root. For example ARGS='--seed 5'.
promises: build tools network-tools s3-server
	$(BIN)/python verification/promises/check.py $(ARGS)

.PHONY: differential
# Programs that cover every pair of the manual's choices, against training without instep. For example ARGS='--seed 5'.
differential: build .venv/test.installed .venv/trainers.installed
	PYTHONPATH=tests $(BIN)/python -m verification.differential $(ARGS)

.PHONY: bench
# For example ARGS=--quick. benchmarks/peers/README.md has the rest.
bench: build tools
	benchmarks/peers/install.sh
	PYTHONPATH=benchmarks $(BIN)/python -m peers $(ARGS)

.PHONY: test-benchmarks
# That the commands behind the manual's figures still run, at small sizes. As root.
test-benchmarks: test-tools
	$(BIN)/pytest -n 2 tests/benchmarks/test_benchmarks.py

.PHONY: golden
# Brings the golden bytes up to date after a deliberate change to a saved type or a message.
golden:
	INSTEP_UPDATE_GOLDEN=1 cargo test $(REAL_TIME_CRATES) --test golden

.PHONY: planted
# Do the simulator and the checker catch real bugs? For example ARGS='--only reshape'.
planted: tools
	PYTHONPATH=scripts $(PYTHON) -m planted $(ARGS)

.PHONY: perturbed
# The simulator's scripts with other latencies and extra messages. For example ARGS=notice::, or PERTURBATIONS='3 4'.
PERTURBATIONS ?= $(shell seq 12)
perturbed:
	@for number in $(PERTURBATIONS); do \
		INSTEP_SIM_PERTURB=$$number cargo test --quiet $(SIMULATED_CRATES) --test scripts -- $(ARGS) || failed="$$failed $$number"; \
	done; [ -z "$$failed" ] || { echo "scripts fail with INSTEP_SIM_PERTURB set to:$$failed"; exit 1; }

tools:
	scripts/install-tools.sh

network-tools:
	scripts/install-network-tools.sh

.PHONY: s3-server
# Not optimized, so that it shares what `test-rust` has built.
s3-server:
	cargo build $(REAL_TIME_CRATES) --example s3_server
	install -D -C $(TARGET)/debug/examples/s3_server .tools/bin/s3_server

clean:
	rm -rf target dist .venv .tools python/instep/_native.abi3.so

# The package is used from the source tree, so a change to its Python needs no build.
.venv/created:
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet 'pip>=25.1'
	echo $(CURDIR)/python > "$$($(BIN)/python -c 'import site; print(site.getsitepackages()[0])')/instep.pth"
	touch $@

.venv/bin/uv: | .venv/created
	flock .venv/created $(BIN)/pip install --quiet uv

.venv/run.installed: pyproject.toml .venv/created
	flock .venv/created $(BIN)/pip install --quiet --group run
	touch $@

.venv/%.installed: pyproject.toml .venv/bin/uv
	flock .venv/created $(INSTALL) --group $*
	touch $@
