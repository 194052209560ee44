PYTHON ?= python3
BIN := .venv/bin
PYTEST = $(BIN)/pytest --numprocesses $$(nproc) --maxprocesses 14 --dist worksteal
# Installing compiles the modules that src/orbitmesh/native.py lists, if they have changed.
INSTALL_INPUTS := pyproject.toml constraints.txt $(shell find src -name "*.py")
export PATH := $(CURDIR)/$(BIN):$(PATH)

.PHONY: demo test lint system-packages

demo: .venv/installed
	$(BIN)/orbitmesh demo

# Unlike "auto", nproc counts only the cores that this process may use.
test: lint system-packages
	$(BIN)/python -m tests.support.fill_numba_cache
	$(PYTEST)
	ORBITMESH_INTERPRETED=0 $(PYTEST) tests/faults/test_seeds.py::test_promises_hold_under_random_faults

lint: .venv/installed-test
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# The tests run etcd and Chromium. Where they are missing, install Debian's packages.
system-packages:
	@(command -v etcd && command -v chromium) >/dev/null || { \
		sudo=$$([ "$$(id -u)" = 0 ] || echo sudo); \
		$$sudo apt-get update && $$sudo apt-get install --yes etcd-server chromium; }

$(BIN)/python:
	$(PYTHON) -m venv .venv

.venv/installed: $(INSTALL_INPUTS) | $(BIN)/python
	$(BIN)/pip install --quiet --constraint constraints.txt --editable .
	touch $@

.venv/installed-test: $(INSTALL_INPUTS) | $(BIN)/python
	$(BIN)/pip install --quiet --constraint constraints.txt --editable '.[test]'
	touch $@ .venv/installed
