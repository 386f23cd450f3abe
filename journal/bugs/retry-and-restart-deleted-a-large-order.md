# A retry and a restart deleted a large order everywhere

**Found by** an independent test of large values.

**How it showed.** A controller with a small disk had evicted an order. Its publisher retried, and the nodes were then restarted one at a time. None had the value afterwards, and subscribers waited at it.

**Cause.** The controller offered the bytes as new, since it had forgotten them. A start that did not read as far back as the message believed that, and took the file for the remains of a failed publish.

**Fix.** A node records beside a value that no message has named it. A start deletes the file only if both that record and the offer say so. By reading, a start that met only an earlier message with the same bytes also forgot the later one, so the saved seq now counts there too.

**Cost.** One small write for each value. A power cut that undoes it leaves an abandoned value as history.

**Test.** `Restart.KeepsAnOrderThatItsControllerHasForgottenAndOffersAsNew`, with `Restart.DeletesAValueWhosePublishHasFailedMeanwhile` as its control.
