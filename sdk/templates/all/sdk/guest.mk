# What a project does with its module, whatever the language. The Makefile sets NAME.
.PHONY: run deploy upgrade always
.DELETE_ON_ERROR:

# What must last is in the store, so after any crash the program can start again.
START_FLAGS += --restart-on-crash

run: $(NAME).wasm
	tercet run $< $(START_FLAGS) $(FLAGS)

deploy: $(NAME).wasm
	tercet deploy $(NAME) $< $(START_FLAGS) $(FLAGS)

upgrade: $(NAME).wasm
	tercet upgrade $(NAME) $< $(FLAGS)
