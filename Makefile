# The front door. CMake does the work; PRESET picks one of CMakePresets.json.
SHELL := bash
PRESET ?= release
BUILD := $(if $(filter release,$(PRESET)),build,build-$(PRESET))
# Cluster tests start a dozen processes each, so tests get a quarter of the cores.
TEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 3) / 4 )))

.PHONY: all demo test planted-bugs configure-tests package format check-format clean

all:
	@tools/install-packages packages.txt
	@test -f $(BUILD)/build.ninja || cmake --preset $(PRESET) -DBUILD_TESTING=OFF
	cmake --build $(BUILD)

demo: all
	tools/demo $(BUILD)

test: configure-tests
	cmake --build $(BUILD) --target all tests
	ctest --test-dir $(BUILD) --output-on-failure --parallel $(TEST_JOBS)

# Each of a list of deliberate bugs must make the simulator fail. It takes some minutes.
planted-bugs: configure-tests
	cmake --build $(BUILD) --target simulate
	tests/sim/planted/run --build $(BUILD)

configure-tests:
	@tools/install-packages packages.txt tests/packages.txt
	cmake --preset $(PRESET) -DBUILD_TESTING=ON

package: all
	@tools/install-packages <(echo dpkg-dev file)
	cmake --build $(BUILD) --target package

format:
	@tools/install-packages <(echo clang-format)
	tools/format

check-format:
	@tools/install-packages <(echo clang-format)
	tools/format --check

clean:
	rm -rf build build-*
