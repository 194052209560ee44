# The dashboard's chat and route chart

**Found by** a trial of 6d5362c as an operator.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The keyboard could not select a token | Tokens had only a click handler | The log handles the arrows, Home, End and Escape. A tab stop per token would have put hundreds before the input |
| The route chart dropped names at 1440 × 900 | It had a fixed height, and labeled only the rows that fit | The row of charts grows to 16 satellites, and more scroll. It does not shrink again, because a token's satellites vary |
| The chat stopped scrolling when its box shrank | Not being at the end was taken for the reader having scrolled up | Only a lower `scrollTop` ends the following, and a resize scrolls too |

**Tests.** `test_keyboard_selects_tokens_and_the_chat_scrolls_after_its_box_shrinks` and `test_route_chart_names_every_satellite`.
