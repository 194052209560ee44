# A continued message became two turns

**Found by** an independent tester. A response continued "The answer is" with " 42", and `previous_response_id` gave the next prompt two assistant's messages.

**Cause.** The output was always appended as a new message.

**Fix.** With `continue_final_message`, the output's reasoning and text extend the last message.

**Test.** `test_continued_message_stays_one_message_in_the_next_response`. **Rerun:** the tester's script exits 0.
