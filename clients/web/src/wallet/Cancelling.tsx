import { useTask } from "../ui/hooks.ts";
import { Button, Outcome } from "../ui/parts.tsx";
import type { Account } from "./account.ts";

interface Props {
  account: Account;
  id: number;
  isQueued: boolean;
  onTaken: () => void;
}

/** Takes back a queued withdrawal. It outlasts its button, to say if a batch got there first. */
export function Cancelling({ account: { wallet, refresh }, id, isQueued, onTaken }: Props) {
  const task = useTask();
  const cancel = async () => {
    await wallet.cancel(id).finally(refresh);
    onTaken();
  };
  return (
    <>
      {isQueued && (
        <>
          <div class="row">
            <Button isBusy={task.isBusy} onClick={() => task.run(cancel)}>
              Cancel it
            </Button>
          </div>
          <p class="hint">
            Until it is ready to be paid, you can have it back with the payout's fee.
          </p>
        </>
      )}
      <Outcome task={task} />
    </>
  );
}
