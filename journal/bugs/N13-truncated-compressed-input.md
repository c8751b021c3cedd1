# N13: a truncated gzip or xz file was imported as complete

**Found by** the independent check of the libraries.

**How it showed.** A file that ended within the header of an xz block, or within the file name of a gzip member, imported with exit
code 0 and without its last names.

**Cause.** Both libraries return `io.EOF` from those headers. The four zeros that `decompress` appended to xz input covered only an end between blocks.

**Fix.** gzip uses the standard library. An xz input must end with a stream footer whose checksum is right, and optional padding.
A file that ends exactly between two members or streams is valid in both formats, so that stays undetectable.

**Cost.** The standard gzip decoder is slower. That was not measured.

**Test.** `TestEveryTruncationOfACompressedFileFails` tries every prefix of a file with two members.
