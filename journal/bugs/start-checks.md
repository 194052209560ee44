# Three starts and commands that were wrongly accepted

**Found by** an independent tester, from the code. None was shown on real processes.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| A host that missed a rollout printed `ready` without its blocks | Only a host without a preload waited, and a satellite with the old model's plan lacks no block | Every rejoining host waits, as does a cold start whose saved models differ from the store's. A satellite must hold its lane's model | `test_preloaded_host_awaits_its_blocks_if_the_cluster_has_run_without_it` |
| Hosts accepted equal weights under different names, so a request's `model` depended on its station | The name was not in the digest that hosts compare | It is | `test_hosts_with_different_model_names_have_different_configurations` |
| `deploy` was accepted without a controller, and never ended | No check | It is refused | `test_deploy_without_a_controller_is_refused` |

**Cost.** The model's directory needs the same name on every host.
