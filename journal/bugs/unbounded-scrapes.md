# A reader could have any number of scrapes of the metrics under way

**How it showed.** By reading: each takes a core and a copy of every metric, and none waited in any queue.

**Cause.** The page went around the path on which the API's other calls are admitted.

**Fix.** It takes one of the API's permits too.

**Cost.** A scrape by a token that is not an administrator's can be refused while several others flood the API.

**Test.** `TestOneTokenHasFewScrapesUnderWay` in `internal/server/api`.
