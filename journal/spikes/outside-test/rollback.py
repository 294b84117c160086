# Every disk is put back to a snapshot. The group then reuses a term and an index that the history already has. With "vouch" a loss is accepted, which needs TMPDIR in memory.
from lib import *
import urllib.request
c=Cluster(3,1,3,base=28000); H=c.d+'/h'; follow=lambda:c.spawn('backup','--follow','--out',H,log='f'); f=follow()
def st(): return max((g['term'],g['commit']) for i in range(3) for g in json.load(urllib.request.urlopen(f'http://127.0.0.1:{28200+i}/status'))['groups'])
def reboot(then):
    for i in range(3): c.kill(i); shutil.rmtree(f'{c.d}/seal{i}')
    for i in range(3): then(f'{c.d}/n{i}',i)
    for i in range(3): c.start(i)
    if VOUCH and then is back:
        time.sleep(4)
        for i in (1,2): c.kill(i); print(c.run('vouch','--accept-loss',*c.id(i))[1][-100:]); c.start(i)
    c.ready()
def write(v,n):
    for i in range(n): insist(c,'RPUSH','l',v); time.sleep(.03)
def back(d,i):
    shutil.rmtree(d); shutil.copytree(d+'.old',d)
    if VOUCH and i: shutil.rmtree(d) # two disks are gone, and the third is old
import sys; VOUCH='vouch' in sys.argv
write('a',150); reboot(lambda d,i:shutil.copytree(d,d+'.old')); write('lost',50); time.sleep(3); print('term, commit',st()); f.terminate(); f.wait()
reboot(back); write('b',100); print('term, commit',st()); f=follow(); write('c',200); time.sleep(3)
print(open(c.d+'/f.log').read()); print(c.run('verify','--from',H)[1].splitlines()[-1])
rc,o=c.run('rewind','--from',H,'--to','latest','--out',c.d+'/r'); print(rc,o.splitlines()[-1])
import collections
if not rc: r=Cluster(1,1,1,base=28040,first=('restore','--from',c.d+'/r')); print(collections.Counter(insist(r,'LRANGE','l',0,-1)),collections.Counter(insist(c,'LRANGE','l',0,-1)))
