# A follower missed a state that had been pending for over 40 s

**Found by** an independent review of the clients, and then reproduced against scripted validators.

**Symptom.** A follower of one app got such a state only with the app's next one, and never if the app stayed idle.

**Cause.** A subscription to more than 32 apps takes the heads of all apps, and a validator's first listing omits those that are dated over 40 s ago.
If every validator stored the state after the follower's lookup and before that listing, nothing reported it.

**Fix.** Such a state has a lock that the lookup sees. The subscription looks a followed app up again every 10 s, until its head has passed that lock or the lock is ruled out.
Listing from the date of the oldest lock was rejected, because one dishonest app could then make every listing cover all idle apps.

**Cost.** One quorum read every 10 s for each followed app that stays pending, one at a time.

**Test.** `an_old_pending_state_arrives_although_the_subscription_has_all_apps`.
