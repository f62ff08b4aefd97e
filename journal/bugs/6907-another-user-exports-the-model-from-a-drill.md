# Another user could export the model from a drill

Status: open.

- **Found by** an independent check of 0.3.0.
- **How it showed.** The store's URL, whose random name was its only guard, was on a coordinator's command line. The drill's folders were open too.
- **Cause.** The drill passed `--store` as any operator would.
- **Fix.** The URL goes through the environment. Its secret has moved from the bucket's name to the endpoint, which the ledger doesn't hold. The disks, the histories and the logs have mode 700. What is left: with several coordinators, the drill's etcd takes any local user's requests. That shows the ledger and can spoil the drill, but gives no model. It needs certificates for the drill's etcd, and has no test.
- **Test.** Scenario 6907.
- **Cost.** None.
