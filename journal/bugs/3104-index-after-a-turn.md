# `sampler.index` names other items after a turn

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** Two samplers took turns. For 10 of 40 steps, `index` then named other items than were trained. The scenario passes on 0.2.0.
- **Cause.** A `Place` in python/instep/torch/_sampling/turns.py knows only its last turn, and `own_position` returns an earlier position unchanged.
- **Fix.** The state keeps every earlier turn (python/instep/torch/_sampling/past_turns.py), also of a sampler whose place is forgotten. Turns at equal distances share a row.
- **Cost.** 56 bytes for each row, without a bound. Samplers that alternate regularly need one row each. If a random one of two takes each step, that is about 12 MB for a million steps, by arithmetic. A bound would have meant a wrong item or an error for an old position.
- **Test.** Scenario 3104 in tests/attacks, and `test_index_names_the_items_of_every_earlier_turn_also_in_a_new_process` in tests/test_sampler_turns.py.
