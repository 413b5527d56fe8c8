# `DELETE` and a key's close ignored their bodies

Found by a model-run outside test of the API. `DELETE /v1/cart/items/m1/a` with `{"quantity": 1}` removed all five units, and answered as if it had done what was asked.

**Cause.** Only a void checked that its body was empty.

**Fix.** Every write that takes no body answers 400 to a member. An empty object still passes.

**Test.** Three cases of `BadRequestTest.namesTheCauseAndGoesNoFurther`.
