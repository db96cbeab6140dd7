# On Debian this needs clang, lld, wasi-libc and libclang-rt-14-dev-wasm32.
NAME := @NAME@
CLANG ?= clang

# The linker's own stack has 64 KiB, and grows into the static variables. This one ends in a crash.
STACK := -Wl,--stack-first,-z,stack-size=2097152

# With a plain -O2, clang would also run wasm-opt if it is installed, which drops functions' names.
$(NAME).wasm: always
	$(CLANG) --target=wasm32-wasi -Xclang -O2 -Wall -Wextra -Isdk $(wildcard *.c) $(STACK) -Wl,--strip-debug -o $@

include sdk/guest.mk
