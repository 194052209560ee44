# A declared `$schema` disabled keywords

**Found by** a review of [the fix for `additionalItems`](additional-items.md), as a lead, and confirmed by matching invalid values against 54 schemas under each draft.
With draft 7, `prefixItems: [{"type": "integer"}]` allowed `["a"]`. With draft 4, `{"const": 1}` allowed `2`.

**Cause.** llguidance refuses only the unimplemented keywords of the declared draft, and ignores those of later drafts. It also ignores `prefixItems` beside a list in `items`.
Its source showed a third case: `exclusiveMinimum: true` has no effect if `enum`, `$ref` or a similar keyword lies between it and `minimum`.

**Fix.** A keyword that is later than the earliest declared draft is refused, and so is `prefixItems` beside a list. A function that is not strict omits them.
The earliest draft applies to the whole schema, because llguidance reads the target of a `$ref` in the draft of its source. Draft 4's `const` and boolean bounds are rewritten, and so enforced.

**Not chosen.** Without `$schema`, llguidance would resolve `id` and `$id` by other rules.

**Cost.** A schema with such a keyword in an unused definition is refused too. Draft 3's `divisibleBy`, `disallow` and `extends` stay unknown keywords, and a `$schema` of that draft is refused.

**Test.** 33 cases fail without the fix, of `test_declared_draft_disables_no_keyword` and the three tests after it.
**Rerun:** a real cluster refused both forms of `prefixItems`, and kept `const` and the bound despite a bias for an invalid value.
