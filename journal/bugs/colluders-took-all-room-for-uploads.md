# A few colluding matches took all of a host's room for uploads

**State:** fixed. **Found by:** an independent review (M8).

## How it showed

Sixteen seats vouched for 16 MiB each, and sent it at 40 KB a second. No other match of that host got a snapshot of over 256 KiB.

## Cause

The host set aside the claimed length, first come first served, and never took it back.

## Fix

Only bytes that have arrived count. Twice a second, a host that holds over 256 MiB gives up the uploads that have held most for
longest. So to displace an honest upload, colluders must send 256 MiB in the time that it takes.

A seat whose upload was given up is asked again after 10 s, doubling to 160 s. At first it was never asked again, and a review found
that many honest matches then got no snapshot when they all wanted one at once.

## Test

`an_upload_takes_room_only_as_it_arrives_and_a_full_host_gives_up_the_slowest`,
`seats_whose_uploads_a_full_host_gave_up_are_asked_again_after_a_wait`.

## Cost

A host may exceed its 256 MiB by what arrives in half a second. If honest uploads exceed it, some are given up and asked for from
another seat, where they used to wait.
That is slower than the old queue: with four times the limit wanted at once over slow links, the last took up to four minutes.
