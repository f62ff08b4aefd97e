"""The differential test: programs that the manual allows, compared with the same training without instep."""
