# A program that ran anew left its loader behind, or did not find its script

Status: fixed.

- **Found by** an independent reading of the fix of [1812](1812-packing-loses-short-files.md).
- **How it showed.** `python train.py` could not be run again if it had called `chdir` before it imported instep. The processes of a loader that it had opened before `join` stayed for as long as the worker.
- **Cause.** The folder was noted at the import. A loader's processes watch their parent's process ID, which `execve` keeps.
- **Fix.** The folder is taken from the script's path, which Python makes absolute at its start. The children of `multiprocessing` are killed first. Others are left alone, since the shell may have started one to read the worker's output.
- **Cost.** None.
- **What is left.** With `python -m` or an absolute script, the new run begins in the folder of the import. Exit handlers don't run. `INSTEP_ITEMS_OF_0_2=1` avoids the second run.
- **Test.** The last one in tests/test_packing.py.
