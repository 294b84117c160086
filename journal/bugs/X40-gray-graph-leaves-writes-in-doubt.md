# X40. On one graph of gray links, a connected majority's writes end in doubt

**State:** open.

**How it showed.** The review of [L2](L2-gray-leader-sheds-and-stays.md) ran the graph of case 6226 of `TestGrayGraphs` with other random draws. The cases have been drawn anew since.

**Cause.** It was not traced.

**What was tried.** Nothing was tried.

**Left to try.** Recover that graph from the commit that L2 names, write its links into a test, and trace a failing draw.

**Test.** None.
