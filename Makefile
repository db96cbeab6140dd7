# The front door. CMake does the work; PRESET picks one of CMakePresets.json.
PRESET ?= release
BUILD := $(if $(filter release,$(PRESET)),build,build-$(PRESET))
# Cluster tests start a dozen processes each, so tests get a quarter of the cores.
TEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 3) / 4 )))

.PHONY: all demo test planted-bugs configure packages format check-format clean

all: configure
	cmake --build $(BUILD)

demo: all
	tools/demo $(BUILD)

test: configure
	cmake --build $(BUILD) --target all tests
	ctest --test-dir $(BUILD) --output-on-failure --parallel $(TEST_JOBS)

# Each of a list of deliberate bugs must make the simulator fail. It takes some minutes.
planted-bugs: configure
	cmake --build $(BUILD) --target simulate
	tests/sim/planted/run --build $(BUILD)

configure: packages
	@test -f $(BUILD)/build.ninja || cmake --preset $(PRESET)

packages:
	@tools/install-packages

format: packages
	tools/format

check-format: packages
	tools/format --check

clean:
	rm -rf build build-*
