# W1057: the menu of an added dimension gives most of its numbers as strings

**Status:** open. No fix has been tried.

**Found by** a model-run tester of searches and queries, on 0ab53f81.

**How it showed.** Of 1,000 integer tenants, 996 have the type `string`, so an editor quotes them, and the search then finds nothing. The sums' labels have that type too. `column.typed` in `tempo/series.go` knows only the HTTP status.

**Tests.** `queries/menu_quotes_numbers` is expected to fail.
