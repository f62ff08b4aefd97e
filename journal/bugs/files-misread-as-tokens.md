# `instep.data` misread some files in silence

Status: fixed.

**How it showed.** An independent review gave `from_tokens` a compressed file, an `.npz`, and a NumPy array in a file named `.bin`. Headers and compressed bytes were trained on as tokens. `from_parquet` with a misspelt column gave empty rows.

**Fix.** A NumPy file is known by its first bytes. The suffixes of common containers, a file that ends inside a token, and an unknown column are refused with the file's name. An empty file has no rows.
Compression is not judged by the first bytes, since gzip's two are a valid token.

**Test.** `test_files_are_read_as_what_they_are_or_refused_by_name`.
