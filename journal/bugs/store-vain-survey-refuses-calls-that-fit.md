# The pause after a fruitless survey failed calls that compaction could have met
Status: fixed.
Reproducer: `store_vain_survey_refuses_a_put_that_fits`

**How it showed.** A put raised `StoreFull` with nothing pinned. A call behind a hopeless one got no compaction either.

**Cause.** The compactor paused for all requests, whatever became of the pins, and a request expired during the pause.

**Fix.** The pause applies only to sizes that the survey ruled out, and ends when no pin is left. A request does not fail on a survey from the first half of its wait, nor while one is under way, up to four times `--full-timeout`.

**Test.** `WaitsForHoles.*`.

**Cost.** In a store of millions of objects, `StoreFull` can come later by the length of one survey.

**Review.** An independent review read how a request waits for a survey, and reran the reproducer. It found nothing.
