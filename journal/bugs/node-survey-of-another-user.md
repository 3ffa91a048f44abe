# A node without a secret believed another user's program in a survey

Status: fixed.
Reproducer: `security_survey_believes_another_users_program`

**How it showed.** Another user listened at a dead node's address, and `plasmid status` showed that node as up, with figures of his choice.

**Cause.** Anyone can finish a handshake that has no secret. Links ask the kernel whose socket is at the other end, but surveys did not.

**Fix.** A survey asks the same question, before it sends its Proof.

**Test.** `test_a_survey_without_a_secret_believes_no_other_users_node`.

**Cost.** None.

**Review.** By reading, an independent review checked that the question comes before the Proof and before any report is read, and found nothing.
