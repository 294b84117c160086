# A group is lost for good while it is followed, and comes back from a rewind. Then one city is put back.
from lib import *
c=Cluster(9,3,3,base=23000); H=c.d+'/h'; f=c.spawn('backup','--follow','--out',H,log='f')
print(c.run('status')[1])
st=json.loads(c.run('status','--json')[1]); 
import urllib.request
of={i:[g['id'] for g in json.load(urllib.request.urlopen(f'http://127.0.0.1:{23200+i}/status'))['groups']] for i in range(9)}; print(of)
time.sleep(4)
for n in range(200): insist(c,'MSET','a',n,'b',n); time.sleep(.01)
T1=time.time(); time.sleep(3)
lost=[i for i in of if 1 in of[i]]; live=[i for i in of if i not in lost]
for i in lost: c.kill(i)
time.sleep(8); print(c.run('rewind','--from',H,'--to','latest','--out',c.d+'/r'))
print(c.run('restore-groups',1,'--from',c.d+'/r','--gone',','.join('n%d'%i for i in lost),'--accept-loss'))
try:
    print(insist(c,'MGET','a','b',nodes=live)); insist(c,'MSET','a','new','b','new',nodes=live); time.sleep(8)
except Exception as e: print(e)
print(c.run('verify','--from',H)); print(open(c.d+'/f.log').read(), f.poll())
for i,to in enumerate([iso(T1),'latest']):
    print(c.run('rewind','--from',H,'--to',to,'--out',c.d+'/q%d'%i)[1][-200:]); r=Cluster(1,1,1,base=23040,first=('restore','--from',c.d+'/q%d'%i)); print(insist(r,'MGET','a','b')); r.close()
