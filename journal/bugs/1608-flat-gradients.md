# An optimizer with flat gradients trained nothing

Status: fixed.

- **Found by** an independent review.
- **How it showed, and the test.** 200 steps left the first weights (scenario 1608).
- **Cause.** Every step replaces `.grad`, so the buffer stayed at zero.
- **Fix.** `join` refuses such views, and says to copy the gradients.
- **Cost.** Such an optimizer must be changed.
