# An average of the weights outside the state began again on every restart

Status: limit. It is fixed for any average that `apply` updates, which is refused in its first step unless it is saved. One that the loop updates breaks the contract, and is found by the search
below, [as extended since](1317-running-sum-begins-again.md), except in a NumPy array that only a local variable holds, or outside the process. The search no longer judges whether an average is saved as text, and holds no weak
reference to an array, so both of its false alarms are gone (`tests/test_torch_averages.py`).
The rest of this entry is the history from before [the state was closed](../torch-closed-state.md). Its code and some of its tests are gone.

**How it showed.** A program kept an exponential average of the weights, and did not pass it in `extra_state`. After a restart,
or on a joiner, the average began again from the untrained weights, and nothing said so. Such an average is often the model that is shipped.
Who found it was not recorded.

**Cause.** Only what `join` is given is saved.

**Fix.** When the first loop begins, after each of a process's first 16 steps, and after every 32nd step of the job, `torch/_checks/unsaved_averages.py` lists the process's tensors that have the shape of one chosen
parameter, or of all of them as a vector. An average is wrong only in a process that has missed a part of it, and that makes its own in its first steps, or at the next update. After
each step it compares up to 128 of their elements. If they have twice in a row moved part of the way straight towards the parameter, and the state
does not have their values, the worker raises `UsageError`, and is [not restarted](501-restart-hides-a-usage-error.md). The collector lists no NumPy arrays, so each search also looks for those in closures and in the program's own modules and objects, through
three levels of containers with up to 10,000 items. It watches up to 32 of them. Refusing every second model would have refused teachers and copies for evaluation.

**Test.** `tests/test_torch_averages.py`, whose first test fails without the fix. So do those for a late average, a vector and `gc.freeze`. The cases `in_numpy` and `in_an_object` fail without the search for arrays.
A NumPy array in a local variable is still missed. It is a break of the contract that no check can see, and has no test.

**Cost.** Each search reads the list of the process's objects, and up to three more follow if a watched tensor is freed, and three if an array is. One took 40 to 90 ms for 350,000 objects on a busy machine. The search for arrays makes that about two and a half times as long,
also with a data set of three million records. NumPy can't `resize` a watched array in place. The steps
before the error are committed. They are right, but their part of the average is lost. A job's state can't gain a part, so the mended program needs a new job.

**Review.** An independent review found three sound programs that were refused: one copied a saved average into a teacher at the top of each step,
one kept a copy of the weights from some steps ago, and one used `spectral_norm` at a low rate. A copy in an 8-bit type crashed the check, and any large
part of `extra_state` turned it off. Now a move counts only if it points ten times more exactly at the weights than along their own path or along
the tensor itself, and a copy of a saved average is recognized. Each has a test that fails without that. The review also added the later searches.
A second review resumed jobs with saved averages, a half-precision copy of one, a copy of one in the optimizer's state, and a copy of the best weights. All ended like an unbroken run.
A tensor that the loop worked out from a saved average, by correcting its bias, was refused. A multiple of a saved tensor now passes, if it is ten times nearer to that than it has just moved.
So a saved copy of the first weights hides no slow average. Both have tests.
A third review saw the tests of late averages fail without their fix, and found that the frequent searches [crashed other threads](search-crashes-another-thread.md).
A fourth found that the search for arrays hid averages in tensors that had been refused before. Any long string or list of losses in `extra_state` passed for the saved average, and a NumPy copy in every step used up the searches.
Now those count by their size only for an array, and arrays have searches of their own. Both have tests. It also found that `resize` fails on a watched array, which has an expected failure. That is a loud error, and the old bug was silent, so the search stays. NumPy refuses to resize any array with a weak reference, and there was no time to try watching arrays without one.
A fifth found the price of that: an average in tensors that `extra_state` saves as text, or as a list of rounded numbers, was refused although it was saved.
`torch/_numerals.py` now looks for the sampled elements there, to the digits written, and for the first bytes in hexadecimal or Base64. `test_a_tensor_that_is_saved_as_text_is_not_refused` and the test after it fail without that.
Text that is compressed, or rounded by more than a hundredth of the largest element, is still refused.

**Attempts.**
- Reading only the garbage collector's young generations after each step took under a millisecond. But each collection of the second moves objects out of sight, and a full search must follow.
  The program's allocations would then set the cost, and workers would pause in different steps. It was undone in favour of the fixed schedule.
- NumPy arrays are not in the collector's list, nor are the dicts that hold them. A search through all references found them, but took six times as long, and 3.9 s in place of 0.04 s in
  a process with a data set of three million records. An average that is replaced in each update needs several such searches, and every member would wait for each. The bounded search took its place.
- Reading the local variables of the calling functions found an array there. But Python 3.11 writes them into the dict that `locals()` has returned, so a program's `config = locals()` gained the model.
  `test_the_search_leaves_the_result_of_locals_alone` failed with that.

**Why no check finds every form.** An average may be kept in a file, or in another process. A loop that sends its weights there looks the same whether the receiver averages them or only stores a checkpoint.
docs/pytorch.md says "An average of the weights belongs in `extra_state`."

**A part of the model.** An independent tester of the clients found that an average of only a part, such as a GAN's generator, got no error if the one watched parameter was not in it.
One parameter in each of the three largest direct children of the model is now watched too, and `test_an_unsaved_average_of_a_part_of_the_model_is_refused` in `tests/test_torch_programs.py` fails without that.
They share each search, but the work in every step is up to four times as much. An average of a smaller or a deeper part may still be missed, so `test_so_is_one_of_a_deeper_part` is expected to fail.
