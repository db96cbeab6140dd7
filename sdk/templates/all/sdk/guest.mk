# What a project does with its module, whatever the language. The Makefile sets NAME.
.PHONY: run deploy upgrade always
.DELETE_ON_ERROR:

run: $(NAME).wasm
	tercet run $< $(START_FLAGS) $(FLAGS)

deploy: $(NAME).wasm
	tercet deploy $(NAME) $< $(START_FLAGS) $(FLAGS)

upgrade: $(NAME).wasm
	tercet upgrade $(NAME) $< $(FLAGS)
