# One manifest row dropped or swallowed others

- **Finder:** The model tester of the catalog.
- **Symptom:** An unquoted comma ended the manifest. A cell that began with a quoted word continued through later rows,
  with exit status 0.
- **Cause:** The reader stopped at the first malformed row, and libcsv keeps a cell open after a quote that no delimiter
  follows. Its strict mode was rejected, because it also refuses `12" record` as a plain cell.
- **Fix:** The reader finds the end of a record first. If its quotes are malformed, or it would include a line that
  names an existing file, only its first line is reported, or is read without quoting if tabs separate the cells.
- **Test:** `ManifestRowTest`.
- **Cost:** In a CSV table, a quoted cell with single quotes inside is now refused; it used to lose its outer quotes.
