# A deal that has lost two legs

## The problem

A source pays once two legs say that they have committed. If both are then lost, and both admins sign with no copy that they had not, the leg that is left rolled back beside a source that had paid. A model found it by reading, and it was a known issue.

That leg cannot tell this from a deal whose lost legs never committed, since it has heard the same in both. Only the source knows.

## The options

Only the last was built.

| Option | Judgement |
|---|---|
| `sign` refuses to call a leg uncommitted without the last block | An admin with no bucket could then only say `--committed`, truly or not, even where one leg is lost and no split is possible. |
| A locked leg commits when it has lost two | It parts no survivors, but pays for what the lost members may never have delivered, whatever their admins know. |
| The source waits for every leg | One silent leg would hold up every deal. |
| The source tells the leg to commit | A lying source could then split two sound legs after settlements that are right, which it cannot today. |
| The source says that it has not paid yet | A relay may still bring it both legs' last words. |
| The source promises an asker not to pay | One lying leg could hold up any deal. |
| **The leg aborts only with the source's leave, which follows the source's own settlements** | Chosen. A source's word can only delay an abort, so a liar splits nothing by it. |

A source forgets a deal at its outcome. Silence suits one that was executed. For one that was rolled back after the legs were told to commit, it keeps a mark for good, and only if a leg that is not gone has yet to end. A second reader saw that rules 7 left no marks, so a source also gives leave for a forgotten deal whose deadline is before its upgrade, or within an hour after. Another saw that a settlement's later part may still bring a lost leg's word, so the leave waits until each lost leg is named.

## The cost

With two legs lost, the others wait for the source's admin as well as their own. A source that lies can keep them locked until it is settled with too. After two wrong settlements they stay locked until one is corrected.

It takes rules 8 at the leg and at the source.

## A leave names its legs

The first leave was a bare word, given once the source had closed two legs. That was a wrong guess in two ways. A leg that had lost three took it for all of them, and the source then paid on the third's late word. And a source took corrections of its own settlements after it had given leave.

A leave now names the legs that the source will never count, and the deal's record holds it to that. The leg gives up its lost legs once at most one is unnamed. That is the rule for a single lost leg too, where none need be named. A correction that comes after a leave no longer makes the source pay at once: it ends as the legs that remain do.

`TestR29AnySettlementsByGuessPartNoSurvivors` loses three or four legs. With the bare leave 14 of 600 seeds split a deal, and with the named one none of 2,000. One of those showed a source that stayed in doubt: its last leg had rolled back, and a settlement then brought a lost leg's attested commit, after which only the commits were weighed. Under rules 8 both are. Under rules 7 the settlement must be applied twice.

`TestR29TwoWrongSettlementsDoNotPartALegFromItsSource` has the case, and `TestR29TwoSettlementsByGuessPartNoSurvivors` has 120 random ones.
