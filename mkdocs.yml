# The manual as a site: `make manual` writes it to build/manual.
site_name: Tercet
site_dir: build/manual
use_directory_urls: false
strict: true
hooks: [tools/manual/links.py, tools/manual/diagrams.py]
theme:
  name: material
  font: false
  features: [navigation.sections]
markdown_extensions:
  - toc:
      permalink: true
      slugify: !!python/object/apply:pymdownx.slugs.slugify {kwds: {case: lower}}
  - pymdownx.superfences:
      custom_fences:
        - name: mermaid
          class: diagram  # For "mermaid", the theme would fetch a script from another host.
          format: !!python/name:pymdownx.superfences.fence_code_format
